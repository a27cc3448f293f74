"""The judge's rules on openings, margins and the lead, on histories that are made up."""

import copy
from dataclasses import replace

import numpy as np
import pytest

from promises.faults import Fault, Kind
from promises.history import Event, History, Released, Stopped
from promises.judge.export import Absence, Cause, Outcomes
from promises.judge.findings import Findings, Rule
from promises.judge.outcome_rules import OVERDUE, WITHHELD, SegmentCheck
from promises.judge.time_rules import MarginCheck, check_releases
from promises.judge.timeline import Timeline
from promises.run_directory import Batch
from promises.test_judge import RUN, SETTINGS, leaves, outcomes


def timeline(*faults: Fault, spread_s: float = 0, deadline_s: float = 1) -> Timeline:
    settings = copy.copy(SETTINGS)
    settings.spread_s, settings.deadline_s = spread_s, deadline_s
    settings.head_start_s = 1 - deadline_s
    return Timeline(settings, 0.0, list(faults), slack_s=0.05)


def broken_by(looks: list[Event], times: Timeline) -> set[Rule]:
    findings = Findings()
    check_releases(History(looks), times, findings)
    return set(findings.violations)


@pytest.mark.parametrize("spread_s, deadline_s, opening", [(0, 1, 6), (0.95, 1, 6), (0, 0.2, 5.2)])
def test_no_packet_may_be_seen_before_its_blocks_opening(
    spread_s: float, deadline_s: float, opening: float
) -> None:
    times = timeline(spread_s=spread_s, deadline_s=deadline_s)
    for at, rules in (opening - 0.002, {Rule.EARLY}), (opening, set()):
        assert broken_by([Released(at, "host-1", RUN, 5, 0, origin=0, pid=1)], times) == rules


def test_no_slot_may_be_given_up_before_its_blocks_end() -> None:
    for at, rules in (6.94, {Rule.CAUSE}), (6.95, set()):
        look = Released(at, "host-1", RUN, 5, given_up=1, origin=0, pid=1)
        assert broken_by([look], timeline(spread_s=0.95)) == rules


@pytest.mark.parametrize(
    "origins, rules",
    [
        ([-0.1, -0.2], set()),
        ([-0.2, -0.1], {Rule.EARLY}),
        ([-0.6], {Rule.EARLY}),
        ([0.02], {Rule.DEADLINE}),
    ],
)
def test_a_blocks_clock_may_be_ahead_and_step_forwards(
    origins: list[float], rules: set[Rule]
) -> None:
    looks: list[Event] = [
        Released(6.55 + look / 10, "host-1", RUN, 5, 0, origin, pid=1)
        for look, origin in enumerate(origins)
    ]
    assert broken_by(looks, timeline()) == rules


@pytest.mark.parametrize(
    "losses, rules",
    [
        (34 * [64] + 6 * [0], set()),
        (40 * [0], {Rule.MARGIN}),
        (20 * [64, 0], {Rule.MARGIN}),
        (39 * [1] + [65], {Rule.ISOLATION}),
        (5 * [64], {Rule.EVIDENCE}),
    ],
)
def test_a_stop_at_work_costs_one_cohort(losses: list[int], rules: set[Rule]) -> None:
    def crowd_that_lost(phones: int) -> Outcomes:
        crowd = Outcomes(*np.ones((4, 1000), np.int64))
        crowd.layer[SETTINGS.phones_of(0, 1)][:phones] = 0
        return crowd

    stops: list[Event] = [Stopped(n, "host-1", RUN, n, receiver=1) for n in range(len(losses))]
    findings = Findings()
    margins = MarginCheck(History(stops), timeline(), findings)
    for segment, lost in enumerate(losses):
        margins.add(segment, crowd_that_lost(lost), crowd_that_lost(0))
    margins.check()
    assert set(findings.violations) == rules


def with_extra_head_start(seconds: float, *faults: Fault) -> Timeline:
    times = timeline(*faults)
    times.settings.extra_head_start_s = seconds
    return times


def test_an_extra_head_start_moves_the_opening_by_a_second_at_most() -> None:
    for extra_s, at, rules in (1, 4.998, {Rule.EARLY}), (1, 5, set()), (1.1, 6, {Rule.EARLY}):
        look = Released(at, "host-1", RUN, 5, 0, 0.0, 1)
        assert broken_by([look], with_extra_head_start(extra_s)) == rules


@pytest.mark.parametrize(
    "extra_s, paused_at, phones, is_allowed",
    [
        (1, 5.3, 64, True),
        (1, 5.3, 65, False),
        (1, 4.5, 1, False),
        (1, 6.5, 1, False),
        (0, 5.3, 1, False),
    ],
)
def test_a_pause_in_an_extra_head_start_leaves_one_cohort_in_doubt(
    extra_s: float, paused_at: float, phones: int, is_allowed: bool
) -> None:
    times = with_extra_head_start(
        extra_s, Fault("host-1/0", Kind.PAUSE, paused_at, paused_at + 0.1)
    )
    times.settings.phones = 400
    simulated = np.repeat([[1], [2], [Cause.LOSS], [Absence.PRESENT]], 400, axis=1)
    run = simulated.copy()
    run.T[: 4 * phones : 4, 1:3] = 0, Cause.IN_DOUBT
    findings, leave = Findings(), leaves(times).of(5)
    SegmentCheck(5, Outcomes(*run), Outcomes(*simulated), times, leave, findings).check_outcomes()
    assert (not findings.violations) == is_allowed


def supply(times: Timeline, overdue: bool) -> set[str]:
    """What is found if host-1 did not have segment 5 in its ring soon after the opening."""
    findings, same = Findings(), outcomes(0, 2, Cause.LOSS, Absence.PRESENT)
    batch = Batch(0, 1, same.layer[::2], np.zeros(4, bool), [], False, overdue)
    check = SegmentCheck(5, same, same, times, leaves(times).of(5), findings)
    check.check_supply([batch], {(5, 0)})
    return {*findings.violations, *findings.figures}


def test_a_brief_stall_hides_a_late_block_only_in_its_own_segments() -> None:
    calm = timeline(deadline_s=0.2)
    assert supply(replace(calm, stalls=((1.2, 1.4),)), overdue=True) == {Rule.ISOLATION}
    assert supply(replace(calm, stalls=((5.1, 5.3),)), overdue=True) == set()


def test_a_late_block_is_found_though_no_phone_felt_it() -> None:
    brief, long = (Fault("host-1", Kind.CUT, 3, end) for end in (4.15, 5.5))
    assert supply(timeline(brief, deadline_s=0.2), overdue=True) == {Rule.ISOLATION}
    assert supply(timeline(long, deadline_s=0.2), overdue=True) == set()
    assert supply(timeline(brief, spread_s=0.95), overdue=True) == {OVERDUE}
    assert supply(timeline(), overdue=False) == {WITHHELD}
