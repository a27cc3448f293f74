"""The judge's own parts, on histories and exports that are made up."""

import copy
import io
import itertools
import json
from pathlib import Path

import numpy as np
import pytest

from promises.faults import Fault, Kind, Span, read_faults, write_faults
from promises.history import (
    Acknowledged,
    Aired,
    Committed,
    Event,
    Held,
    History,
    Outage,
    Uncommitted,
)
from promises.judge import export
from promises.judge.allowances import ABSENT, UNPROVEN, Allowances, Excuse
from promises.judge.export import Absence, Cause, Outcomes
from promises.judge.findings import Findings, Rule
from promises.judge.links import COLLECTORS, STORES, TOWERS, Links
from promises.judge.outcome_rules import SegmentCheck
from promises.judge.plan_rules import check_plans, explain_outages
from promises.judge.report_rules import check_reports
from promises.judge.stalls import Leaves
from promises.judge.timeline import Timeline
from promises.judge.verdict_rules import Tally
from promises.run_directory import Settings
from promises.schedules import on

pytestmark = pytest.mark.needs(cores=1)

RUN = 7
PHONES = 8
RUN_JSON = json.dumps(
    {
        "id": RUN,
        "hosts": 2,
        "receivers_per_host": 2,
        "scenario": {
            "seed": 1,
            "segments": 40,
            "segment_ms": 1000,
            "deadline_ms": 1000,
            "budget": 100,
            "promise": 0.99,
            "plan_ahead": 6,
            "video": {},
            "group": [{"name": "all", "phones": PHONES, "target_layer": 1, "coverage": 1}],
        },
    }
)
SETTINGS = Settings(RUN_JSON)
MISSED = 0, Cause.MISSED, Absence.PRESENT
DOWN = 0, Cause.MISSED, Absence.DOWN
# It plays phones 2 and 6.
RECEIVER = "host-1/1"
# The phones of host-1.
SEATS = slice(0, None, SETTINGS.hosts)
UNFED = 0, Cause.FEED, Absence.PRESENT
CUT_OFF = 0, Cause.FEED, Absence.CUT_OFF
PAUSED = 0, Cause.MISSED, Absence.PAUSED
OFF_AIR = 0, Cause.OFF_AIR, Absence.PRESENT


def timeline(*faults: Fault) -> Timeline:
    return Timeline(SETTINGS, 0.0, list(faults), slack_s=0.05)


def allowances(times: Timeline, *outages: Span, **addresses: str) -> Allowances:
    machines = {node.replace("_", "-"): address for node, address in addresses.items()}
    return Allowances(times, Links(times, machines), list(outages))


def leaves(times: Timeline, **addresses: str) -> Leaves:
    return Leaves(times, lambda each, outages: allowances(each, *outages, **addresses), [], [])


def outcomes(phone: int | slice, *outcome: int) -> Outcomes:
    """Every other phone has layer 2."""
    table = np.repeat([[1], [2], [Cause.LOSS], [Absence.PRESENT]], PHONES, axis=1)
    table.T[phone, 1:] = outcome
    return Outcomes(*table)


def broken_by(segment: int, run: Outcomes, *faults: Fault, **addresses: str) -> set[Rule]:
    findings, times = Findings(), timeline(*faults)
    simulated = outcomes(0, 2, Cause.LOSS, Absence.PRESENT)
    leave = leaves(times, **addresses).of(segment)
    SegmentCheck(segment, run, simulated, times, leave, findings).check_outcomes()
    return set(findings.violations)


def test_a_killed_receiver_excuses_its_own_phones_for_two_segments() -> None:
    kill = Fault(RECEIVER, Kind.KILL, 10.5, 10.5)
    assert not broken_by(11, outcomes(6, *DOWN), kill)
    assert broken_by(12, outcomes(6, *DOWN), kill) == {Rule.RESUME}
    assert broken_by(8, outcomes(6, *DOWN), kill) == {Rule.ABSENCE}
    assert broken_by(10, outcomes(4, *DOWN), kill) == {Rule.ABSENCE}
    assert broken_by(10, outcomes(4, *MISSED), kill) == {Rule.ISOLATION}


def test_a_kill_leaves_a_doubt_only_about_blocks_that_the_feed_may_have_lost() -> None:
    kill = Fault("host-1", Kind.KILL, 10.5, 20.5)
    unfed = Fault("host-1", Kind.CUT, 7.5, 11, ("tower", "host"))
    doubted = outcomes(SEATS, 0, Cause.IN_DOUBT, Absence.PRESENT)
    assert not broken_by(10, doubted, kill, unfed)
    assert Rule.CAUSE in broken_by(10, doubted, kill)
    assert Rule.CAUSE in broken_by(17, doubted, kill, unfed)


def doubts_a_gap(*faults: Fault, hosts: int = 2) -> bool:
    """Of host-1, which dies at 20.5 s."""
    settings = copy.copy(SETTINGS)
    settings.hosts = hosts
    times = Timeline(settings, 0.0, [Fault("host-1", Kind.KILL, 20.5, 26), *faults], slack_s=0.05)
    return bool(allowances(times).excuses(21)[0] & Excuse.IN_DOUBT)


def test_another_death_leaves_a_doubt_only_if_that_node_can_have_been_a_parent() -> None:
    unheard = Fault("host-1", Kind.CUT, 10, 25, ("collector",))
    for parent in ("tower-2", "host-2", "host-16"):
        death = Fault(parent, Kind.KILL, 20.5, 26)
        assert doubts_a_gap(unheard, death, hosts=20)
        assert not doubts_a_gap(unheard, death, Fault(parent, Kind.DEAF, 10, 21), hosts=20)
        for cut in ((Kind.DEAF, 12, 21), (Kind.DEAF, 10, 19), (Kind.MUTE, 10, 21)):
            assert doubts_a_gap(unheard, death, Fault(parent, *cut), hosts=20)
    assert not doubts_a_gap(unheard, hosts=20)
    assert not doubts_a_gap(unheard, Fault("host-17", Kind.KILL, 20.5, 26), hosts=20)


def test_a_parents_death_leaves_a_doubt_only_if_all_collectors_were_out_of_reach() -> None:
    death = Fault("host-2", Kind.KILL, 20.5, 26)
    assert doubts_a_gap(death, *on(COLLECTORS, Kind.CUT, 10, 15, "host"))
    assert doubts_a_gap(death, *on(COLLECTORS, Kind.STALL, 10, 15))
    assert not doubts_a_gap(death, *on(COLLECTORS, Kind.CUT, 10, 14, "host"))
    assert not doubts_a_gap(death, *on(COLLECTORS, Kind.CUT, 10, 15, "host-2"))
    assert not doubts_a_gap(death, *on(COLLECTORS, Kind.STRANGER, 10, 15))
    assert not doubts_a_gap(death, Fault("host-1", Kind.CUT, 21, 25, ("collector",)))
    first_two = on(COLLECTORS[:2], Kind.STALL, 10, 15)
    assert doubts_a_gap(death, *first_two, Fault("collector-3", Kind.STALL, 17, 19))
    assert not doubts_a_gap(death, *first_two, Fault("collector-3", Kind.STALL, 18.5, 19))


def test_a_parent_that_dies_much_later_leaves_a_doubt_only_if_it_could_record_nothing() -> None:
    unheard = Fault("host-1", Kind.CUT, 10, 25, ("collector",))
    kill, wipe = (Fault("host-2", kind, 30, 31) for kind in (Kind.KILL, Kind.WIPE))
    cut = Fault("host-2", Kind.CUT, 20, 30, ("collector",))
    assert doubts_a_gap(unheard, kill, Fault("host-2", Kind.PAUSE, 20, 30))
    assert doubts_a_gap(unheard, wipe, cut)
    assert not doubts_a_gap(unheard, kill, cut)
    assert not doubts_a_gap(unheard, wipe)
    assert not doubts_a_gap(unheard, kill, Fault("host-2", Kind.PAUSE, 20, 27))


def test_overload_excuses_a_miss_but_no_absence_and_no_radio_loss() -> None:
    starve = Fault("host-1/*", Kind.STARVE, 5, 15)
    assert not broken_by(10, outcomes(2, *MISSED), starve)
    assert broken_by(10, outcomes(2, *DOWN), starve) == {Rule.ABSENCE}
    assert broken_by(10, outcomes(2, 1, Cause.LOSS, Absence.PRESENT), starve) == {Rule.CAUSE}
    assert broken_by(10, outcomes(2, *UNFED), starve) == {Rule.CAUSE}


def test_starved_receivers_keep_back_no_report_that_their_host_had_sealed() -> None:
    def may_be_unreported(starved: str, segment: int) -> bool:
        blink = on(COLLECTORS, Kind.CUT, 8, 8.5, "host")
        faults = Fault(starved, Kind.STARVE, 5, 20.5), Fault("host-1", Kind.KILL, 20.5, 30), *blink
        return bool(allowances(timeline(*faults)).excuses(segment)[0] & Excuse.UNREPORTED)

    assert may_be_unreported("host-1", 17)
    assert may_be_unreported("host-1/*", 18)
    assert not may_be_unreported("host-1/*", 17)


def test_a_lost_host_is_not_in_doubt_where_it_has_reported() -> None:
    def doubts(fed: set[int]) -> bool:
        times = timeline(Fault("host-1", Kind.WIPE, 10.2, 20))
        excuses = Allowances(times, Links(times, {}), [], fed_hosts=lambda _: fed).excuses(8)
        return bool(excuses[0] & Excuse.IN_DOUBT)

    assert doubts({1})
    assert not doubts({0, 1})


def test_a_witnessed_cut_leaves_a_doubt_only_near_the_starving_of_its_host() -> None:
    def doubts(starved: str, segment: int) -> bool:
        times = timeline(Fault("host-1", Kind.CUT, 5, 30), Fault(starved, Kind.STARVE, 15, 15.2))
        excuses = Allowances(times, Links(times, {}), [], fed_hosts=lambda _: {1}).excuses(segment)
        return bool(excuses[0] & Excuse.IN_DOUBT)

    assert doubts("host-1", 15)
    assert not doubts("host-1", 25)
    assert not doubts("host-1/*", 15)


def test_no_fault_excuses_a_higher_layer() -> None:
    pause = Fault(RECEIVER, Kind.PAUSE, 11.2, 11.4)
    assert broken_by(10, outcomes(2, 3, Cause.NONE, Absence.PAUSED), pause) == {Rule.TRUE_LAYERS}


def test_a_receiver_stopped_until_after_the_deadline_can_have_no_layer() -> None:
    pause = Fault(RECEIVER, Kind.PAUSE, 9.5, 12.1)
    assert broken_by(10, outcomes(2, 2, Cause.LOSS, Absence.PAUSED), pause) == {Rule.DEADLINE}
    kill = Fault(RECEIVER, Kind.KILL, 11.5, 11.5)
    assert not broken_by(10, outcomes(2, 2, Cause.LOSS, Absence.DOWN), pause, kill)


def test_what_a_long_cut_costs_is_an_absence() -> None:
    cut = Fault("host-1", Kind.MUTE, 8.8, 11.7)
    for segment in (10, 11):
        assert broken_by(segment, outcomes(SEATS, *UNFED), cut) == {Rule.OWN_FAULT}
        assert not broken_by(segment, outcomes(SEATS, *CUT_OFF), cut)


def test_a_host_left_unfed_is_absent_even_if_its_phones_then_decode() -> None:
    decoded = outcomes(SEATS, 2, Cause.LOSS, Absence.PRESENT)
    assert broken_by(10, decoded, Fault("host-1", Kind.CUT, 8.5, 11.2)) == {Rule.OWN_FAULT}
    assert not broken_by(10, decoded, Fault("host-1", Kind.CUT, 8.5, 10.7))
    assert not broken_by(10, decoded, Fault("host-1", Kind.MUTE, 8.5, 11.2))


def test_a_cut_that_the_lead_covers_excuses_nothing() -> None:
    brief = Fault("host-1", Kind.CUT, 9.7, 10.8)
    for segment in range(8, 14):
        assert broken_by(segment, outcomes(SEATS, *CUT_OFF), brief) == {Rule.ABSENCE}
        assert broken_by(segment, outcomes(SEATS, *UNFED), brief) == {Rule.ISOLATION}


def test_nor_does_a_longer_one_excuse_the_segments_that_had_come() -> None:
    cut = Fault("host-1", Kind.CUT, 10.1, 20)
    assert broken_by(10, outcomes(SEATS, *CUT_OFF), cut) == {Rule.ABSENCE}


def test_a_pause_of_both_towers_is_covered_by_the_lead_or_else_off_air() -> None:
    def pause(end: float) -> list[Fault]:
        return [Fault(tower, Kind.PAUSE, 7.5, end) for tower in ("tower-1", "tower-2")]

    assert broken_by(9, outcomes(3, *OFF_AIR), *pause(8.6)) == {Rule.ISOLATION}
    assert not broken_by(10, outcomes(3, *OFF_AIR), *pause(10.5))
    assert broken_by(10, outcomes(3, *UNFED), *pause(10.5)) == {Rule.CAUSE}


def test_a_host_that_can_reach_a_tower_or_the_relays_is_not_cut_off() -> None:
    for peers in (("tower-1",), ("tower",), ("host",)):
        cut = Fault("host-1", Kind.CUT, 5, 15, peers)
        assert broken_by(10, outcomes(SEATS, *CUT_OFF), cut) == {Rule.ABSENCE}


def test_nobody_is_cut_off_from_silent_towers() -> None:
    cut, first = Fault("host-1", Kind.CUT, 5, 15), Fault("tower-1", Kind.KILL, 7, 13)
    second = Fault("tower-2", Kind.MUTE, 7, 13, ("host",))
    assert not broken_by(10, outcomes(SEATS, *CUT_OFF), cut, first)
    assert broken_by(10, outcomes(SEATS, *CUT_OFF), cut, first, second) == {Rule.ABSENCE}


def test_dead_collectors_prove_no_cut() -> None:
    cut = Fault("host-1", Kind.CUT, 5, 15, ("tower", "host"))
    for dead in (2, 3):
        faults = [cut, *on(COLLECTORS[:dead], Kind.KILL, 4, 16)]
        assert broken_by(10, outcomes(SEATS, *CUT_OFF), *faults) == {Rule.ABSENCE}
        assert not broken_by(10, outcomes(SEATS, *UNFED), *faults)


def test_a_collector_beside_the_tower_proves_none_either() -> None:
    faults = on("host-1", Kind.CUT, 5, 15) + on(("tower-2", *COLLECTORS[1:]), Kind.KILL, 4, 16)
    cut_off, unfed = outcomes(SEATS, *CUT_OFF), outcomes(SEATS, *UNFED)
    assert broken_by(10, unfed, *faults) == {Rule.OWN_FAULT}
    beside = {"tower_1": "a", "collector_1": "a", "host_1": "b"}
    assert broken_by(10, cut_off, *faults, **beside) == {Rule.ABSENCE}
    assert not broken_by(10, unfed, *faults, **beside)


@pytest.mark.parametrize("logged_at_the_hosts", [True, False])
def test_hosts_cut_off_together_are_absent_only_beside_one_that_is_fed(
    logged_at_the_hosts: bool,
) -> None:
    def cut(*hosts: str) -> list[Fault]:
        rest = (*TOWERS, *COLLECTORS, *{"host-1", "host-2", "host-3"}.difference(hosts))
        near, far = (hosts, rest) if logged_at_the_hosts else (rest, hosts)
        return on(near, Kind.CUT, 5, 15, *far)

    def excuses(*faults: Fault) -> Excuse:
        settings = copy.copy(SETTINGS)
        settings.hosts = 3
        return Excuse(int(allowances(Timeline(settings, 0, [*faults], 0.05)).excuses(10)[0]))

    assert Excuse.CUT_OFF | Excuse.AWAY in excuses(*cut("host-1", "host-2"))
    assert excuses(*cut("host-1", "host-2", "host-3")) == Excuse.LOWER | UNPROVEN


def test_a_cut_just_after_the_towers_finds_the_lead_used_up() -> None:
    towers, unfed = on(TOWERS, Kind.CUT, 8.7, 9.85), outcomes(SEATS, *UNFED)
    assert not broken_by(10, unfed, *towers, Fault("host-1", Kind.CUT, 9.9, 11.05))
    assert broken_by(16, unfed, *towers, Fault("host-1", Kind.CUT, 15.9, 17.05)) == {Rule.ISOLATION}
    # Nobody need have vouched for the slots that were sent late, so either word is right at first.
    cut = Fault("host-1", Kind.CUT, 9.9, 25)
    for outcome in (OFF_AIR, CUT_OFF):
        assert not broken_by(10, outcomes(SEATS, *outcome), *towers, cut)
    assert broken_by(20, outcomes(SEATS, *OFF_AIR), *towers, cut) == {Rule.OWN_FAULT}


def test_a_pause_that_the_lead_absorbs_excuses_only_its_turn() -> None:
    pause = Fault("host-1", Kind.PAUSE, 10.2, 10.4)
    assert not broken_by(9, outcomes(SEATS, *PAUSED), pause)
    for segment in (8, 10, 11):
        assert broken_by(segment, outcomes(SEATS, *PAUSED), pause) == {Rule.ABSENCE}


def test_no_small_fault_excuses_what_the_back_end_lost() -> None:
    back_ends = [on(TOWERS, kind, 5, 15) for kind in (Kind.KILL, Kind.PAUSE, Kind.CUT)]
    back_ends += [on(nodes, Kind.CUT, 5, 15, "host") for nodes in (TOWERS, TOWERS + COLLECTORS)]
    victims = [("host-1",), ("host-1", "host-2"), COLLECTORS[:2], COLLECTORS]
    for back_end, nodes, kind, tenths, length in itertools.product(
        back_ends, victims, (Kind.PAUSE, Kind.CUT), range(75, 125, 7), (0.25, 1.1)
    ):
        faults = back_end + on(nodes, kind, tenths / 10, tenths / 10 + length)
        excuse = Excuse(int(allowances(timeline(*faults)).excuses(10)[0]))
        assert not excuse & ABSENT, [*map(str, faults)]


def test_a_restarted_host_is_down_only_until_it_starts() -> None:
    kill, down = Fault("host-1", Kind.KILL, 5.2, 5.3), outcomes(SEATS, *DOWN)
    assert broken_by(10, down, kill, *on(TOWERS, Kind.CUT, 5, 15, "host")) == {Rule.ABSENCE}
    assert Rule.ABSENCE in broken_by(10, down, kill, Fault("host-1", Kind.CUT, 5, 15))
    assert not broken_by(6, down, kill, Fault("host-1", Kind.CUT, 5, 15))


def test_a_dead_host_is_in_doubt_only_without_witnesses_and_is_never_a_sure_miss() -> None:
    kill, no_collectors = Fault("host-1", Kind.KILL, 5, 15), on(COLLECTORS, Kind.KILL, 5, 15)
    in_doubt = outcomes(SEATS, 0, Cause.IN_DOUBT, Absence.PRESENT)
    assert broken_by(10, in_doubt, kill) == {Rule.CAUSE}
    assert not broken_by(10, in_doubt, kill, *no_collectors)
    sure = outcomes(SEATS, 0, Cause.FEED, Absence.PRESENT)
    assert broken_by(10, sure, kill, *no_collectors) == {Rule.OWN_FAULT}


@pytest.mark.parametrize("own", [Kind.KILL, Kind.CUT])
@pytest.mark.parametrize("of_towers", [Kind.KILL, Kind.PAUSE, Kind.CUT])
def test_a_fed_host_leaves_no_doubt_while_the_towers_are_away(own: Kind, of_towers: Kind) -> None:
    faults = [Fault("host-1", own, 5, 15), *on(TOWERS, of_towers, 9.3, 10.2)]

    def may_doubt(segment: int, fed: set[int], *more: Fault) -> bool:
        times = timeline(*faults, *more)
        excuses = Allowances(times, Links(times, {}), [], fed_hosts=lambda _: fed).excuses(segment)
        return bool(excuses[0] & Excuse.IN_DOUBT)

    for segment in range(8, 13):
        assert not may_doubt(segment, {1})
        assert may_doubt(segment, set())
        assert may_doubt(segment, {1}, *on(COLLECTORS, Kind.KILL, 5, 15))
        assert may_doubt(segment, {1}, Fault("host-2", Kind.CUT, 5, 15, ("collector",)))


def test_but_it_cannot_prove_brief_cuts() -> None:
    unfed = Fault("host-1", Kind.CUT, 5, 15, ("tower", "host"))
    brief = (Fault("host-1", Kind.CUT, at, at + 1.1, ("collector",)) for at in (8.2, 9.6))
    times = timeline(unfed, *brief)
    excuses = Allowances(times, Links(times, {}), [], fed_hosts=lambda _: {1}).excuses(10)
    assert excuses[0] & Excuse.IN_DOUBT


def test_nor_is_there_doubt_while_the_towers_hear_no_collector() -> None:
    faults = Fault("host-1", Kind.KILL, 5, 15), *on(TOWERS, Kind.CUT, 5, 15, "collector")
    in_doubt = outcomes(SEATS, 0, Cause.IN_DOUBT, Absence.PRESENT)
    assert broken_by(10, in_doubt, *faults) == {Rule.CAUSE}
    assert not allowances(timeline(*faults)).excuses(10)[0] & UNPROVEN
    assert not broken_by(10, in_doubt, *faults, Fault("host-2", Kind.CUT, 5, 15, ("collector",)))


def test_a_host_was_not_down_while_only_its_disk_failed() -> None:
    faults = Fault("host-1", Kind.FULL, 2, 16), Fault("host-1", Kind.KILL, 15.5, 17)
    lost = outcomes(SEATS, 0, Cause.NONE, Absence.PRESENT)
    lost.rows[SEATS] = 0
    assert broken_by(10, outcomes(SEATS, *DOWN), *faults) == {Rule.ABSENCE}
    assert broken_by(10, lost, *faults) == {Rule.DURABLE}
    assert not broken_by(10, lost, *faults, *on(COLLECTORS, Kind.KILL, 2, 16))
    assert not broken_by(15, outcomes(SEATS, *DOWN), *faults)
    assert broken_by(10, lost, faults[1]) == {Rule.DURABLE}


def test_the_phones_of_a_host_are_cut_off_all_together() -> None:
    cut = Fault("host-1", Kind.MUTE, 5, 15)
    assert broken_by(10, outcomes(2, *CUT_OFF), cut) == {Rule.ABSENCE}


def test_only_the_loss_of_both_towers_excuses_silence() -> None:
    first, second = Fault("tower-1", Kind.KILL, 5, 12), Fault("tower-2", Kind.PAUSE, 9.2, 20)
    silent = outcomes(3, 0, Cause.OFF_AIR, Absence.PRESENT)
    assert not broken_by(10, silent, first, second)
    assert broken_by(9, silent, first, second) == {Rule.ISOLATION}


def test_a_silence_lifts_the_promised_share_from_its_own_segments_alone() -> None:
    times = timeline(Fault("tower-1", Kind.KILL, 5, 7), Fault("tower-2", Kind.KILL, 5, 7))
    simulated, missed = outcomes(0, 2, Cause.LOSS, Absence.PRESENT), outcomes(2, *MISSED)
    for segment, rules in ((6, set()), (20, {Rule.SHARE})):
        findings, tally = Findings(), Tally(SETTINGS)
        check = SegmentCheck(segment, missed, simulated, times, leaves(times).of(segment), findings)
        tally.add(missed, simulated, check.promised)
        tally.check_share(findings)
        assert set(findings.violations) == rules


def test_an_absence_from_what_the_simulation_missed_is_not_kept() -> None:
    down = outcomes(2, 0, Cause.MISSED, Absence.DOWN)
    for simulated, has_plan, right in (
        (outcomes(0, 2, Cause.LOSS, Absence.PRESENT), True, "kept"),
        (outcomes(0, 2, Cause.LOSS, Absence.PRESENT), False, "incomplete"),
        (outcomes(2, 0, Cause.LOSS, Absence.PRESENT), True, "incomplete"),
    ):
        tally = Tally(SETTINGS)
        tally.add(down, simulated, down.rows > 0, has_plan)
        assert tally.right_verdicts() == [right]


def test_a_store_outage_excuses_silence_only_beyond_the_plans_made_ahead() -> None:
    assert not allowances(timeline(), (10.5, 15.0)).off_air
    assert allowances(timeline(), (10.5, 20.5)).off_air == set(range(15, 22))


def test_the_loss_of_one_member_explains_no_long_outage() -> None:
    history, findings = History([Outage(10, "store", 18)]), Findings()
    first, second = Fault("store-1", Kind.KILL, 10, 17), Fault("store-2", Kind.CUT, 9, 17)
    assert explain_outages(history, timeline(first, second), findings) == [(10, 18)]
    assert not findings.violations
    assert not explain_outages(history, timeline(first), findings)
    assert set(findings.violations) == {Rule.RECOVERY}


STORED = Committed(1, "store-1", RUN, 5, digest=11, shape=0)
AIRED = Aired(5, "tower-1", RUN, 5, digest=11)


@pytest.mark.parametrize(
    "events, rules",
    [
        ([STORED, AIRED], set()),
        ([STORED, AIRED, Aired(5.5, "tower-2", RUN, 5, digest=12)], {Rule.ONE_PLAN}),
        ([STORED, AIRED, Committed(30, "store-2", RUN, 5, 12, 0)], {Rule.ONE_PLAN}),
        ([STORED, AIRED, Uncommitted(30, "store-2", RUN, 5)], {Rule.COMMIT_FIRST}),
        ([AIRED], {Rule.COMMIT_FIRST}),
    ],
)
def test_an_aired_plan_is_the_one_that_was_and_stays_stored(
    events: list[Event], rules: set[Rule]
) -> None:
    findings = Findings()
    check_plans(History(events), timeline(), findings)
    assert set(findings.violations) == rules


def test_a_plan_that_two_ledgers_could_not_take_may_lapse_unless_it_was_aired() -> None:
    events = [STORED, Outage(1.5, "store", 4), Committed(4, "store-2", RUN, 5, 12, 0)]
    for struck, aired, violations in ((2, 12, 0), (1, 12, 1), (2, 11, 1)):
        findings, faults = Findings(), on(STORES[:struck], Kind.FULL, 0, 3)
        history = History([*events, Aired(5, "tower-1", RUN, 5, aired)])
        check_plans(history, timeline(*faults), findings)
        assert findings.violations[Rule.ONE_PLAN] == violations


def test_a_paused_tower_may_not_make_up_for_a_segment() -> None:
    findings = Findings()
    check_plans(History([STORED, AIRED]), timeline(Fault("tower-1", Kind.PAUSE, 2, 7)), findings)
    assert set(findings.violations) == {Rule.LOST_AIR}


def test_a_collector_owes_what_it_acknowledged_unless_its_disk_was_lost() -> None:
    history = History(
        [
            Acknowledged(8, "collector-1", RUN, host=0, incarnation=9, first=0, beyond=6),
            Held(12, "collector-1", [[RUN, 0, 9, 0, 4]], after_the_run=False),
        ]
    )
    for kind, lost in ((Kind.POWER, 2), (Kind.REWIND, 0)):
        findings = Findings()
        check_reports(history, timeline(Fault("collector-1", kind, 10, 11)), findings)
        assert findings.violations[Rule.DURABLE] == lost


def test_an_export_is_read_whatever_its_blocks(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(export, "BLOCK_BYTES", 30)
    csv = (
        b"segment,phone,group,layer,cause,absent\n"
        b'0,0,"a,b",12,none,\n0,100,c,0,off_air,\n0,100,c,0,off_air,\n'
        b"2,1,c,1,feed,cut_off\n"
    )
    first, second, third = export.by_segment(io.BytesIO(csv), segments=3, phones=101)
    assert first.describe(0) == "layer 12, none, present"
    assert first.rows[100] == 2
    assert not second.rows.any()
    assert third.describe(1) == "layer 1, feed, cut_off"


def test_a_log_of_faults_survives_its_file(tmp_path: Path) -> None:
    faults = [
        Fault("host-2", Kind.CUT, 1.5, 2.5, ("tower", "host-1")),
        Fault("store-1", Kind.WIPE, 3, float("inf")),
    ]
    write_faults(tmp_path / "faults.csv", faults)
    assert read_faults(tmp_path / "faults.csv") == faults


def test_a_zones_own_tower_feeds_it_only_while_its_plans_last() -> None:
    outside = "host-2", "tower-2", "store-2", "store-3", "collector-2", "collector-3"
    zone = on(("host-1", "tower-1", "store-1", "collector-1"), Kind.CUT, 2.3, 20.3, *outside)
    assert broken_by(6, outcomes(SEATS, *CUT_OFF), *zone) == {Rule.ABSENCE}
    assert not broken_by(12, outcomes(SEATS, *CUT_OFF), *zone)
    assert broken_by(12, outcomes(SEATS, *UNFED), *zone)


def test_a_feed_that_is_still_dry_after_a_cut_leaves_its_last_block_in_doubt() -> None:
    times = timeline(
        *on("host-1", Kind.CUT, 0.3, 16, "tower", "host"), *on("host-1", Kind.CUT, 3.3, 10.6)
    )
    allowed = Allowances(times, Links(times, {}), [], fed_hosts=lambda _: {1})
    assert [s for s in range(6, 15) if allowed.excuses(s)[0] & Excuse.IN_DOUBT] == [10, 11]
