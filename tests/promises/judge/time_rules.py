"""No phone gets more time than the timeline leaves it, and no deadline comes late."""

import math
from collections import defaultdict

import numpy as np

from promises.faults import index_of
from promises.history import History, Released, Stopped
from promises.judge.export import Outcomes
from promises.judge.findings import Findings, Rule
from promises.judge.timeline import LARGEST_COHORT, LEAD_S, MOST_DOUBT_S, Timeline

# By how much the lab's and the recorder's readings of one clock may differ.
CLOCK_READING_S = 0.001
MOST_EXTRA_HEAD_START_S = LEAD_S / 2
# A receiver spends no more of its work between one cohort's last layer and the next one's start.
UNTIMED_SHARE = 0.1
# The chance that such a receiver is blamed for the luck of its stops.
FALSE_ALARM = 1e-7
STOPS = "receivers stopped at work"
COSTLY_STOPS = "stops that cost a cohort"
EXTRA_HEAD_START = "milliseconds of extra head start"


def check_releases(history: History, timeline: Timeline, findings: Findings) -> None:
    """A block has one clock for its opening, its end and its deadline, which never goes back."""
    if extra_s := timeline.settings.extra_head_start_s:
        findings.figures[EXTRA_HEAD_START] = round(extra_s * 1000)
    if extra_s > MOST_EXTRA_HEAD_START_S:
        findings.violate(Rule.EARLY, f"the run took {extra_s} s of extra head start")
    origins: dict[tuple[int, int], float] = {}
    for released in history.of(Released):
        findings.figures["releases checked"] += 1
        node, segment, origin = released.node, released.segment, released.origin
        time = released.at - origin
        too_soon = timeline.block_end(segment) - time if released.given_up else 0
        ahead = timeline.start - origin
        set_back = origin - origins.get((released.pid, segment), origin)
        origins[released.pid, segment] = origin
        for rule, seconds, what in (
            (Rule.EARLY, timeline.settings.opening_s(segment) - time, "showed a packet early"),
            (Rule.CAUSE, too_soon, f"gave {released.given_up} slots up before the block's end"),
            (Rule.EARLY, set_back, "set a block's clock back"),
            (Rule.EARLY, ahead - timeline.doubt_s - MOST_DOUBT_S, "was in too much doubt"),
            (Rule.DEADLINE, -ahead, "had a block's clock behind run time"),
        ):
            if seconds > CLOCK_READING_S:
                where = timeline.describe(segment)
                findings.violate(rule, f"{node} {what}, by {seconds:.3f} s, in {where}")


def _chance_of_so_many(free: int, stops: int) -> float:
    """That at least so many stops fall between cohorts, by Chernoff's bound."""
    if free <= UNTIMED_SHARE * stops:
        return 1.0
    shares = (free, UNTIMED_SHARE), (stops - free, 1 - UNTIMED_SHARE)
    return math.exp(
        sum(count * math.log(share * stops / count) for count, share in shares if count)
    )


class MarginCheck:
    """A stop of more than the margin costs the running cohort, though the deadline is far off.

    That fails if cohorts get more time, or a second try, or do work before their clocks start.
    """

    def __init__(self, history: History, timeline: Timeline, findings: Findings) -> None:
        self._timeline = timeline
        self._findings = findings
        self._stops: dict[int, list[Stopped]] = defaultdict(list)
        for stop in history.of(Stopped):
            self._stops[stop.segment].append(stop)

    def add(self, segment: int, run: Outcomes, simulated: Outcomes) -> None:
        for stop in self._stops.get(segment, []):
            phones = self._timeline.settings.phones_of(index_of(stop.node), stop.receiver)
            lost = int(np.count_nonzero(run.layer[phones] < simulated.layer[phones]))
            self._findings.figures.update({STOPS: 1, COSTLY_STOPS: int(lost > 0)})
            if lost > LARGEST_COHORT:
                what = f"one stop of {stop.node}/{stop.receiver} cost {lost} phones"
                where = self._timeline.describe(segment)
                self._findings.violate(Rule.ISOLATION, f"{what} in {where}")

    def check(self) -> None:
        stops = self._findings.figures[STOPS]
        free = stops - self._findings.figures[COSTLY_STOPS]
        if _chance_of_so_many(free, stops) < FALSE_ALARM:
            self._findings.violate(Rule.MARGIN, f"{free} of {stops} stops cost no phone a layer")
        elif stops and _chance_of_so_many(stops, stops) >= FALSE_ALARM:
            self._findings.violate(Rule.EVIDENCE, f"only {stops} stops found a receiver at work")
