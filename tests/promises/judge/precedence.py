"""Which of a phone's stored reports must count, worked out anew from their bytes."""

import enum
from dataclasses import replace

import numpy as np

from promises.judge.export import Cause, Mask, Numbers
from promises.run_directory import Batch, Guests, Settings

# A report's rank is its standing, and then its layer: the lower, but of OTHER the higher. Of equals
# the home's counts, and then the one of the lowest host. So a rank ends with 0 at home, or else
# with the stand-in's number from 1.
LAYER, STANDING = 1 << 32, 1 << 40
TOP_LAYER = 16


class Standing(enum.IntEnum):
    LATE_AT_HOME = 0  # Or crashed, with the whole block.
    DECIDED_BY_THE_RADIO = 1
    DECIDED_AS_A_GUEST = 2
    OTHER = 3
    IN_DOUBT = 4
    ABSENT_WITH_A_LAYER = 5
    ABSENT = 6
    NO_REPORT = 7


def standings(batch: Batch) -> Numbers:
    """By seat."""
    causes = np.broadcast_to(batch.causes, batch.layers.shape)
    had_block = not (batch.lacked_slots or batch.stands_for_a_gap)
    is_late = (causes == Cause.MISSED) & (not batch.is_draft) & np.logical_not(batch.unplayed)
    is_decided = (causes < Cause.FAILED) | had_block & (causes == Cause.FAILED)
    kinds = (
        (batch.absent & (batch.layers == 0), Standing.ABSENT),
        (batch.absent, Standing.ABSENT_WITH_A_LAYER),
        ((causes == Cause.IN_DOUBT) | (causes == Cause.MISSED) & batch.is_draft, Standing.IN_DOUBT),
        (had_block & (is_late | batch.crashed), Standing.LATE_AT_HOME),
        (batch.late & np.bool_(not batch.stands_for_a_gap), Standing.LATE_AT_HOME),
        (is_decided, Standing.DECIDED_BY_THE_RADIO),
    )
    return np.select([seats for seats, _ in kinds], [kind for _, kind in kinds], Standing.OTHER)


def _standings_of(guests: Guests) -> Numbers:
    is_decided = (guests.causes != Cause.MISSED) & ~guests.crashed
    return np.where(is_decided, Standing.DECIDED_AS_A_GUEST, Standing.OTHER)


def _in_order(kinds: Numbers, layers: Numbers) -> Numbers:
    """From layers to their part of a rank, and back."""
    return np.where(kinds == Standing.OTHER, TOP_LAYER - layers, layers)


def _ranks(kinds: Numbers, layers: Numbers) -> Numbers:
    return kinds * STANDING + _in_order(kinds, layers) * LAYER


def _that_stand(batches: list[Batch]) -> list[Batch]:
    stored = {(batch.host, batch.incarnation) for batch in batches}
    played = {batch.host for batch in batches if not batch.stands_for_a_gap}
    return [
        batch
        for batch in batches
        if not (batch.stands_for_a_gap and batch.host in played and not batch.layers.any())
        # A draft's key has the complement of its incarnation, and it gives way to its batch.
        and not (batch.is_draft and (batch.host, batch.incarnation ^ 2**64 - 1) in stored)
    ]


class Contest:
    """Of one segment. All is by phone."""

    def __init__(self, settings: Settings, batches: list[Batch], excused: Mask) -> None:
        """Those that are `excused` were absent from their home if it lacked or awaited slots."""
        at_home, as_guests = np.full((2, settings.phones), Standing.NO_REPORT * STANDING)
        for batch in _that_stand(batches):
            seats = settings.phones_of(batch.host)
            was_away = batch.lacked_slots or batch.claims_an_excuse
            may_be_absent = was_away or batch.claims_a_zone
            judged = replace(batch, absent=batch.absent | excused[seats] & may_be_absent)
            ranks = _ranks(standings(judged), batch.layers)
            at_home[seats] = np.minimum(at_home[seats], ranks)
            if was_away or batch.stands_for_a_gap:
                continue
            for guests in batch.guests:
                phones = settings.guests_of(guests.home, guests.places)
                ranks = _ranks(_standings_of(guests), guests.layers) + batch.host + 1
                as_guests[phones] = np.minimum(as_guests[phones], ranks)
        first = np.minimum(at_home, as_guests)
        self.is_entered: Mask = first // STANDING != Standing.NO_REPORT
        self.layers: Numbers = _in_order(first // STANDING, first % STANDING // LAYER)
        homes = settings.hosts_of(np.arange(settings.phones))
        self.players: Numbers = np.where(as_guests < at_home, as_guests % LAYER - 1, homes)
        # A stand-in was on time, and that must not count.
        self.overruled: Mask = (at_home // STANDING == Standing.LATE_AT_HOME) & (
            as_guests // STANDING == Standing.DECIDED_AS_A_GUEST
        )
