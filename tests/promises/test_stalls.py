"""What a stall of the whole machine excuses, on histories that are made up."""

import copy
import itertools
from dataclasses import replace

import pytest

from promises.faults import MACHINE, Fault, Kind, Span
from promises.history import (
    Acknowledged,
    Aired,
    Committed,
    Event,
    Held,
    History,
    Outage,
    Released,
    Started,
)
from promises.judge.export import Absence, Cause, Outcomes
from promises.judge.findings import Findings, Rule
from promises.judge.judgement import weigh_stalls
from promises.judge.links import COLLECTORS, STORES, TOWERS
from promises.judge.outcome_rules import SegmentCheck
from promises.judge.plan_rules import check_plans, explain_outages, stalled_outages
from promises.judge.report_rules import check_reports
from promises.judge.time_rules import check_releases
from promises.judge.timeline import Timeline
from promises.judge.verdict_rules import Tally
from promises.schedules import ABSENCES, CHANGES, Schedule, on
from promises.test_judge import (
    AIRED,
    CUT_OFF,
    DOWN,
    MISSED,
    OFF_AIR,
    PAUSED,
    RUN,
    SEATS,
    SETTINGS,
    STORED,
    UNFED,
    allowances,
    leaves,
    outcomes,
)

pytestmark = pytest.mark.needs(cores=1)

ALL = slice(None)
SIMULATED = outcomes(0, 2, Cause.LOSS, Absence.PRESENT)
BRIEF, LONG = (10.2, 10.4), (9.5, 13.5)


def stalled(stall: Span, *faults: Fault) -> Timeline:
    history = History([Started(0, "tower-1", RUN, 0, 0)])
    return Timeline.of(SETTINGS, history, [*faults, Fault(MACHINE, Kind.PAUSE, *stall)], 0.05)


def judged(times: Timeline, changed: dict[int, Outcomes]) -> Findings:
    """Of those segments, and the last ten as they were simulated."""
    findings, tally, unstalled = Findings(), Tally(SETTINGS), Tally(SETTINGS)
    for segment, run in (dict.fromkeys(range(30, 40), SIMULATED) | changed).items():
        check = SegmentCheck(segment, run, SIMULATED, times, leaves(times).of(segment), findings)
        check.check_outcomes()
        tally.add(run, SIMULATED, check.promised)
        unstalled.add(run.replaced(check.changed_in_a_stall, SIMULATED), SIMULATED, check.promised)
    weigh_stalls(unstalled, findings)
    findings.verdict = tally.right_verdicts()[0]
    findings.figures.update(["releases checked", "segments with differing proposals"])
    return findings


def broken(times: Timeline, segment: int, run: Outcomes) -> set[Rule]:
    return set(judged(times, {segment: run}).violations)


def objections(schedule: Schedule, stall: Span, changed: dict[int, Outcomes]) -> list[str]:
    return schedule.objections(judged(stalled(stall, *schedule.faults), changed).as_json())


def test_it_excuses_what_a_pause_of_every_node_does() -> None:
    nodes = "host-1", "host-2", *TOWERS, *STORES, *COLLECTORS
    others: list[list[Fault]] = [[], on("host-1", Kind.CUT, 8, 15), on(TOWERS, Kind.KILL, 12, 17)]
    for stall, faults in itertools.product((BRIEF, LONG), others):
        times = stalled(stall, *faults)
        paused = allowances(replace(times, faults=faults + on(nodes, Kind.PAUSE, *stall)))
        granted = leaves(times)
        for segment in range(SETTINGS.segments):
            assert (granted.of(segment).excuses == paused.excuses(segment)).all()


def test_it_excuses_no_other_time_and_no_other_absence() -> None:
    assert not broken(stalled(BRIEF), 9, outcomes(ALL, *PAUSED))
    assert broken(stalled(BRIEF), 10, outcomes(ALL, *PAUSED)) == {Rule.ABSENCE}
    assert broken(stalled(BRIEF), 7, outcomes(3, *MISSED)) == {Rule.ISOLATION}
    assert broken(stalled(BRIEF), 12, outcomes(3, *MISSED)) == {Rule.RESUME}
    assert not broken(stalled(LONG), 12, outcomes(ALL, *OFF_AIR))
    for stall, absent in itertools.product((BRIEF, LONG), (DOWN, CUT_OFF)):
        assert broken(stalled(stall), 9, outcomes(ALL, *absent)) == {Rule.ABSENCE}


def test_it_excuses_no_false_layer_and_is_never_the_radio() -> None:
    higher, lower = (3, Cause.NONE, Absence.PAUSED), (1, Cause.LOSS, Absence.PRESENT)
    assert broken(stalled(LONG), 9, outcomes(2, *higher)) == {Rule.TRUE_LAYERS}
    assert broken(stalled(LONG), 9, outcomes(2, *lower)) == {Rule.CAUSE}


def test_a_decode_may_fail_in_it_only_if_slots_are_lost_and_others_corrupt() -> None:
    failed, corrupting = outcomes(2, 1, Cause.FAILED, Absence.PRESENT), copy.copy(SETTINGS)
    corrupting.corrupts = True
    assert not broken(replace(stalled(LONG), settings=corrupting), 13, failed)
    assert broken(replace(stalled(BRIEF), settings=corrupting), 10, failed) == {Rule.CAUSE}
    assert broken(stalled(LONG), 13, failed) == {Rule.CAUSE}


def test_it_excuses_no_late_decode() -> None:
    assert broken(stalled(LONG), 10, SIMULATED) == {Rule.DEADLINE}


@pytest.mark.parametrize(
    "events, rule",
    [
        ([STORED, AIRED, Aired(5.5, "tower-2", RUN, 5, digest=12)], Rule.ONE_PLAN),
        # A logged pause of two members would let the first of these lapse.
        ([STORED, Outage(1.5, "store", 4), Committed(4, "store-2", RUN, 5, 12, 0)], Rule.ONE_PLAN),
        ([AIRED], Rule.COMMIT_FIRST),
        ([replace(STORED, segment=3), replace(AIRED, segment=3)], Rule.LOST_AIR),
        ([Released(6.55, "host-1", RUN, 5, 0, origin=0.02, pid=1)], Rule.DEADLINE),
    ],
)
def test_plans_and_clocks_must_hold_through_it(events: list[Event], rule: Rule) -> None:
    findings = Findings()
    for check in check_plans, check_releases:
        check(History(events), stalled((0.5, 4.5)), findings)
    assert set(findings.violations) == {rule}


def test_it_excuses_no_lost_report() -> None:
    lost = outcomes(ALL, *PAUSED)
    lost.rows[SEATS] = lost.absent[SEATS] = 0
    assert broken(stalled(LONG), 9, lost) == {Rule.DURABLE}
    assert broken(stalled(LONG, Fault("host-1", Kind.WIPE, 13.6, 14)), 9, lost) == {Rule.DURABLE}

    acknowledged = Acknowledged(8, "collector-1", RUN, host=0, incarnation=9, first=0, beyond=6)
    held, findings = Held(14, "collector-1", [[RUN, 0, 9, 0, 4]], after_the_run=False), Findings()
    check_reports(History([acknowledged, held]), stalled(LONG), findings)
    assert findings.violations == {Rule.DURABLE: 2}


@pytest.mark.parametrize(
    "killed, back, in_time", [(0, 17, True), (0, 18, False), (2, 27, True), (2, 29, False)]
)
def test_the_store_gets_only_its_length_more(killed: int, back: float, in_time: bool) -> None:
    times, findings = stalled(LONG, *on(STORES[:killed], Kind.KILL, 8, 9)), Findings()
    history = History([Outage(9.4, "store", back), Outage(33, "store", 35)])
    explain_outages(history, times, findings)
    assert set(findings.violations) == (set() if in_time else {Rule.RECOVERY})
    assert stalled_outages(history, times) == [(9.4, back)]


def test_a_schedule_overlooks_what_it_may_have_changed_and_nothing_else() -> None:
    feed_fails = on(TOWERS, Kind.CUT, 18, 25, "host")
    schedule = Schedule(40, feed_fails, must_not_see=CHANGES + ABSENCES)
    changed = {9: outcomes(ALL, *PAUSED), 12: outcomes(ALL, *OFF_AIR)}
    assert judged(stalled(LONG), changed).verdict == "broken"
    assert not objections(schedule, LONG, changed)
    assert objections(schedule, LONG, changed | {23: outcomes(ALL, *UNFED)}) == [
        "outcomes changed: feed",
        "the verdict is not kept",
    ]


def test_it_does_not_stand_in_for_a_fault_that_did_not_bite() -> None:
    schedule = Schedule(40, on(TOWERS, Kind.KILL, 18, 25), [CHANGES[2]], verdict="broken")
    silent = outcomes(ALL, *OFF_AIR)
    assert objections(schedule, LONG, {12: silent}) == ["no outcomes changed: off_air"]
    assert not objections(schedule, LONG, {12: silent, 23: silent})


def test_a_run_that_it_mostly_spoilt_proves_nothing() -> None:
    changed = dict.fromkeys(range(5, 16), outcomes(ALL, *OFF_AIR))
    assert set(judged(stalled((2, 16)), changed).violations) == {Rule.EVIDENCE}


def test_one_that_the_lead_covers_hides_no_missing_slots() -> None:
    calm = Schedule(40, [], must_not_see=CHANGES)
    assert "outcomes changed: off_air" in objections(calm, BRIEF, {10: outcomes(ALL, *OFF_AIR)})
