"""What stalls of the whole machine add to the faults' excuses: those of a pause of every node."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from promises.faults import Fault, Kind, Span
from promises.judge.allowances import ABSENT, UNPROVEN, Allowances, Excuse
from promises.judge.export import Mask
from promises.judge.links import COLLECTORS, STORES, TOWERS
from promises.judge.timeline import Timeline

LOSSES = Excuse.LOWER | ABSENT | Excuse.UNREPORTED


@dataclass(frozen=True)
class Leave:
    """What may become of each phone in one segment."""

    excuses: NDArray[np.uint16]
    may_be_off_air: bool
    # A stall can have changed these outcomes.
    stalled: Mask
    # And nothing else can have changed these.
    only_stalled: Mask
    # A fault has lately struck these.
    struck: Mask
    # By stand-in, what may become of its guests.
    of_guests: Mapping[int, Excuse]


def _pauses(timeline: Timeline) -> list[Fault]:
    hosts = (f"host-{number + 1}" for number in range(timeline.settings.hosts))
    nodes = (*hosts, *TOWERS, *STORES, *COLLECTORS)
    return [Fault(node, Kind.PAUSE, *stall) for stall in timeline.stalls for node in nodes]


class Leaves:
    def __init__(
        self,
        timeline: Timeline,
        allow: Callable[[Timeline, list[Span]], Allowances],
        outages: list[Span],
        stalled_outages: list[Span],
    ) -> None:
        """`allow` takes a timeline, and the store's outages that its faults explain."""
        self._by_faults = self._by_both = allow(timeline, outages)
        pauses = _pauses(timeline)
        self._by_stalls = allow(replace(timeline, faults=pauses), stalled_outages)
        if pauses:
            both = replace(timeline, faults=timeline.faults + pauses)
            self._by_both = allow(both, outages + stalled_outages)

    def of(self, segment: int) -> Leave:
        by_faults = self._by_faults.excuses(segment)
        # A pause could leave more reports for a kill to take. A stall is not given that.
        excuses = self._by_both.excuses(segment) & (by_faults | ~np.uint16(Excuse.UNREPORTED))
        added = excuses & ~by_faults | self._by_stalls.excuses(segment)
        stalled = added & np.uint16(LOSSES | UNPROVEN) != 0
        only_stalled = stalled & (by_faults & np.uint16(LOSSES) == 0)
        may_be_off_air = segment in self._by_both.off_air
        of_guests = self._by_both.excuses_of_guests(segment)
        return Leave(excuses, may_be_off_air, stalled, only_stalled, by_faults != 0, of_guests)
