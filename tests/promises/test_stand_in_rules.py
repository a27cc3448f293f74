"""The judge's rules of stand-ins, on batches and exports that are made up."""

import io
from dataclasses import replace

import numpy as np
import pytest

from promises.faults import Fault, Kind
from promises.judge.export import COLUMNS, Absence, Cause, Numbers, Outcomes, by_segment
from promises.judge.findings import Findings, Rule
from promises.judge.outcome_rules import SegmentCheck
from promises.judge.report_rules import Reports
from promises.judge.stand_in_rules import BYSTANDERS, LEFT_OUT, LINGERING, WENT_HOME, StandInCheck
from promises.run_directory import Batch, Guests, seats_at
from promises.test_judge import DOWN, MISSED, PHONES, SEATS, SETTINGS, leaves, outcomes, timeline

pytestmark = pytest.mark.needs(cores=1)

DECODED = 2, Cause.LOSS, Absence.PRESENT
KILL = Fault("host-1", Kind.KILL, 5.5, 15.5)


def exported(outcome: tuple[int, ...], host: int) -> Outcomes:
    """With that outcome and player for the phones of host-1."""
    return replace(outcomes(SEATS, *outcome), host=np.tile([host, 1], PHONES // 2))


def batch(host: int, outcome: tuple[int, ...], guest: tuple[int, ...] | None = None) -> Batch:
    def by_seat(facts: tuple[int, ...]) -> Numbers:
        return np.repeat([facts], PHONES // 2, axis=0).T

    layers, causes, absent = by_seat(outcome)
    own = Batch(host, 1, layers, absent > 0, [], False, False, causes=causes)
    if guest is None:
        return own
    layers, causes, absent = by_seat(guest)
    return replace(own, guests=(Guests(0, np.arange(PHONES // 2), layers, causes, absent > 0),))


def broken_by(run: Outcomes, batches: list[Batch], *faults: Fault) -> set[Rule]:
    findings, times = Findings(), timeline(*faults)
    check = SegmentCheck(10, run, exported(DECODED, 0), times, leaves(times).of(10), findings)
    check.check_outcomes()
    check.check_batches(batches, Reports(0))
    return set(findings.violations)


def test_the_export_names_each_phones_host() -> None:
    text = COLUMNS + b",host\n0,0,a,1,loss,,host-120\n0,1,a,0,missed,down,host-2\n"
    (segment,) = by_segment(io.BytesIO(text), 1, 2)
    assert segment.host is not None and segment.host.tolist() == [119, 1]


def test_every_seat_is_handed_over_once() -> None:
    for seats in range(200):
        assert sorted(seats_at(np.arange(seats), seats)) == list(range(seats))


def test_a_guest_must_count_in_place_of_an_absence_and_under_its_stand_ins_name() -> None:
    stand_in = [batch(1, DECODED, DECODED)]
    assert not broken_by(exported(DECODED, 1), stand_in, KILL)
    assert Rule.DURABLE in broken_by(exported(DOWN, 0), stand_in, KILL)
    assert Rule.COUNTED_ONCE in broken_by(exported(DECODED, 0), stand_in, KILL)
    assert Rule.COUNTED_ONCE in broken_by(exported(DECODED, 1), [batch(1, DECODED)], KILL)


def test_a_guest_mends_only_what_its_home_never_began() -> None:
    starved = Fault("host-1/*", Kind.STARVE, 5.5, 15.5)
    late = [batch(0, MISSED), batch(1, DECODED, DECODED)]
    assert not broken_by(exported(MISSED, 0), late, starved)
    assert Rule.DEADLINE in broken_by(exported(DECODED, 1), late, starved)
    unplayed = [replace(late[0], unplayed=True), late[1]]
    assert not broken_by(exported(DECODED, 1), unplayed, starved)
    assert Rule.DURABLE in broken_by(exported(MISSED, 0), unplayed, starved)


def test_a_guest_goes_before_a_decode_at_home_only_if_that_host_was_cut_off() -> None:
    both = [replace(batch(0, DECODED), lacked_slots=True), batch(1, DECODED, DECODED)]
    assert not broken_by(exported(DECODED, 1), both, replace(KILL, kind=Kind.CUT))
    assert Rule.COUNTED_ONCE in broken_by(exported(DECODED, 1), both)


def test_a_guest_has_the_excuses_of_its_stand_in_and_not_of_its_home() -> None:
    late = [batch(1, DECODED, MISSED)]
    assert broken_by(exported(MISSED, 1), late, KILL) == {Rule.ISOLATION}
    assert not broken_by(exported(MISSED, 1), late, KILL, Fault("host-2/2", Kind.KILL, 10.5, 10.5))
    timely, paused = [batch(1, DECODED, DECODED)], replace(KILL, kind=Kind.PAUSE)
    assert not broken_by(exported(DECODED, 1), timely, paused)
    assert Rule.DEADLINE in broken_by(
        exported(DECODED, 1), timely, replace(paused, target="host-2")
    )


def test_a_fault_of_the_guests_receiver_excuses_none_of_the_hosts_own_phones() -> None:
    killed = Fault("host-1/2", Kind.KILL, 10.5, 10.5)
    both = [batch(0, DOWN), batch(1, DECODED)]
    assert Rule.ABSENCE in broken_by(exported(DOWN, 0), both, killed)
    assert not leaves(timeline(killed)).of(10).excuses.any()


def figures_of(out: range, guests: range, *faults: Fault) -> set[str]:
    """In those segments the phones of host-1 are absent, and are played by host-2."""
    findings, times = Findings(), timeline(*faults)
    check, excuses = StandInCheck(times, {}, findings), leaves(times)
    for segment in range(SETTINGS.segments):
        run = exported(DOWN, 0) if segment in out else exported(DECODED, int(segment in guests))
        batches = [batch(1, DECODED, DECODED if segment in guests else None)]
        check.add(segment, run, run.absent == Absence.PRESENT, excuses.of(segment), batches)
    return findings.figures.keys() & {LEFT_OUT, BYSTANDERS, LINGERING, WENT_HOME}


def test_phones_move_within_two_segments_and_go_home() -> None:
    assert figures_of(range(4, 6), range(6, 22), KILL) == {WENT_HOME}
    assert figures_of(range(4, 7), range(7, 22), KILL) == {LEFT_OUT, WENT_HOME}
    assert figures_of(range(4, 6), range(6, 40), KILL) == {LINGERING}


def test_no_phone_moves_whose_home_is_well() -> None:
    assert LINGERING in figures_of(range(0), range(6, 7))
    assert BYSTANDERS in figures_of(range(0), range(6, 7), replace(KILL, target="collector-1"))
