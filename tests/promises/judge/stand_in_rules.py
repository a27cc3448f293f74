"""When phones move to a stand-in and back, by the log of faults and the stored batches.

Whether hosts had room is for a schedule to know. So most of this gives figures, which a schedule
demands or forbids.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Mapping
from typing import Any

import numpy as np

from promises.faults import HARMLESS, Span, index_of
from promises.judge.export import Mask, Outcomes
from promises.judge.findings import Findings, Rule
from promises.judge.stalls import Leave
from promises.judge.timeline import Timeline, overlap
from promises.run_directory import Batch, Settings

# No phone is out for longer, or for two segments if that is more.
LONGEST_OUT_S = 2.0
# A home is relied on after 5 s. The rest is for its start and its links.
HOMECOMING_S = 11.0

STOOD_IN = "outcomes that a stand-in played"
BY_A_NEWCOMER = "outcomes that a host played which joined on air"
LEFT_OUT = "outcomes of phones that were out for too long"
BYSTANDERS = "guests whose home was well, beside a fault"
LINGERING = "guests whose home was well, with no recent fault"
WENT_HOME = "phones that went home"


def longest_out(settings: Settings) -> int:
    """In segments."""
    return max(2, math.floor(LONGEST_OUT_S / settings.segment_s))


class StandInCheck:
    def __init__(
        self, timeline: Timeline, unfed: Mapping[int, list[Span]], findings: Findings
    ) -> None:
        """`unfed` is as in Links."""
        self._timeline = timeline
        self._findings = findings
        settings = timeline.settings
        faults = [fault for fault in timeline.faults if fault.kind not in HARMLESS]
        self._edges = [edge for fault in faults for edge in fault.span]
        self._troubles = [
            [*unfed.get(host, []), *timeline.stalls] for host in range(settings.hosts)
        ]
        for fault in faults:
            if fault.role == "host" and index_of(fault.node) < settings.hosts:
                self._troubles[index_of(fault.node)].append(fault.span)
        self._longest_out = longest_out(settings)
        self._homes = settings.hosts_of(np.arange(settings.phones))
        # By phone.
        self._out_for = np.zeros(settings.phones, np.int64)
        self._was_a_guest = np.zeros(settings.phones, np.bool_)
        # By stand-in and home.
        self._outcomes: Counter[tuple[int, int]] = Counter()
        self._segments: dict[tuple[int, int], set[int]] = defaultdict(set)

    def add(
        self, segment: int, run: Outcomes, unchanged: Mask, leave: Leave, batches: list[Batch]
    ) -> None:
        """Takes the segments in order. `unchanged` are the outcomes that equal the simulation."""
        settings = self._timeline.settings
        if run.host is None:
            if any(batch.guests for batch in batches):
                self._findings.violate(Rule.ISOLATION, f"segment {segment} has unwanted guests")
            return
        counted = (run.rows > 0) & (run.host != self._homes)
        pairs = run.host[counted] * settings.hosts + self._homes[counted]
        for number, count in np.transpose(np.unique(pairs, return_counts=True)).tolist():
            pair = divmod(number, settings.hosts)
            self._outcomes[pair] += count
            self._segments[pair].add(segment)
        self._count(STOOD_IN, counted)
        self._count(BY_A_NEWCOMER, counted & (run.host >= settings.hosts))

        is_out = ~unchanged & ~leave.stalled & (not leave.may_be_off_air)
        self._out_for = (self._out_for + 1) * is_out
        self._count(LEFT_OUT, self._out_for > self._longest_out)

        played = np.zeros(settings.phones, np.bool_)
        for guests in (guests for batch in batches for guests in batch.guests):
            played[settings.guests_of(guests.home, guests.places)] = True
        self._check_need(segment, played)
        self._was_a_guest |= played
        if segment == settings.segments - 1:
            self._count(WENT_HOME, self._was_a_guest & ~played & unchanged)

    def check_verdict(self, report: dict[str, Any]) -> None:
        stated = {
            (index_of(pair["host"]), index_of(pair["for"])): (
                pair["outcomes"],
                {segment for span in pair["segments"] for segment in range(*span)},
            )
            for pair in report["stand_ins"]
        }
        counted = {pair: (count, self._segments[pair]) for pair, count in self._outcomes.items()}
        if (report["stood_in"], stated) != (self._outcomes.total(), counted):
            what = f"stated {report['stood_in']} in {stated}, counted {counted}"
            self._findings.violate(Rule.COUNTED_ONCE, f"stand-ins: {what}")

    def _check_need(self, segment: int, played: Mask) -> None:
        timeline = self._timeline
        lately = timeline.air_time(segment + 1) - HOMECOMING_S, timeline.deadline(segment)
        is_well = [not any(overlap(span, lately) for span in own) for own in self._troubles]
        is_settled = not any(lately[0] <= edge <= lately[1] for edge in self._edges)
        needless = played & np.array(is_well)[self._homes]
        self._count(LINGERING if is_settled else BYSTANDERS, needless)

    def _count(self, figure: str, phones: Mask) -> None:
        if phones.any():
            self._findings.figures[figure] += int(phones.sum())
