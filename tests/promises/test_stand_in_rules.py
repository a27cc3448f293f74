"""The judge's rules of stand-ins, on batches and exports that are made up."""

import contextlib
import copy
import io
import sqlite3
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy as np
import pytest

from promises.faults import Fault, Kind
from promises.judge.allowances import Allowances, Excuse
from promises.judge.export import COLUMNS, Absence, Cause, Numbers, Outcomes, by_segment
from promises.judge.findings import Findings, Rule
from promises.judge.links import Links
from promises.judge.outcome_rules import SegmentCheck
from promises.judge.report_rules import Reports
from promises.judge.stand_in_rules import BYSTANDERS, LEFT_OUT, LINGERING, WENT_HOME, StandInCheck
from promises.run_directory import ENVELOPE_BYTES, FIRST_MARK, Batch, Guests, RunDirectory, seats_at
from promises.schema import message
from promises.test_judge import (
    DOWN,
    MISSED,
    PHONES,
    RUN_JSON,
    SEATS,
    SETTINGS,
    leaves,
    outcomes,
    timeline,
)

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


def broken_by(
    run: Outcomes, batches: list[Batch], *faults: Fault, previews: tuple[Batch, ...] = ()
) -> set[Rule]:
    findings, times = Findings(), timeline(*faults)
    check = SegmentCheck(10, run, exported(DECODED, 0), times, leaves(times).of(10), findings)
    check.check_outcomes()
    check.check_batches(batches, Reports(0), previews)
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


def test_a_preview_must_count_but_not_from_a_host_that_was_dead_before_the_block() -> None:
    others, previews = [batch(1, DECODED)], (batch(0, DECODED),)
    later = replace(KILL, start=11.5)
    assert not broken_by(exported(DECODED, 0), others, later, previews=previews)
    assert Rule.DURABLE in broken_by(exported(DOWN, 0), others, later, previews=previews)
    assert Rule.COUNTED_ONCE in broken_by(exported(DECODED, 0), others, later)
    assert Rule.OWN_FAULT in broken_by(exported(DECODED, 0), others, KILL, previews=previews)


def test_a_host_that_dies_after_an_early_opening_is_sure_only_of_what_it_previewed() -> None:
    early = copy.copy(SETTINGS)
    early.stand_ins, early.head_start_s, early.extra_head_start_s = True, 0.5, 1.0

    def is_dead(start: float, *previewing: int) -> bool:
        times = replace(timeline(replace(KILL, start=start)), settings=early)
        allowed = Allowances(times, Links(times, {}), [], previewing_hosts=lambda _: {*previewing})
        return bool(allowed.excuses(10)[0] & Excuse.DEAD)

    assert early.opening_s(10) == 9.5
    assert not is_dead(9.7, 0)
    assert is_dead(9.7) and is_dead(9.7, 1) and is_dead(9.3, 0)


def with_marks(path: Path, *marks: tuple[int, int, int, dict[str, Any]]) -> RunDirectory:
    """Each has its host, its writer's incarnation, its number and its fields."""
    (path / "run.json").write_text(RUN_JSON)
    with contextlib.closing(sqlite3.connect(path / "outcomes.db")) as database, database:
        database.executescript(
            "CREATE TABLE runs AS SELECT 1 AS number;"
            "CREATE TABLE writers (number, host, incarnation);"
            "CREATE TABLE reports (run, segment, writer, bytes);"
        )
        for row, (host, writer, number, fields) in enumerate(marks):
            sealed = message("SealedIncarnation")(mark=fields).SerializeToString()
            report = FIRST_MARK + number, row, bytes(ENVELOPE_BYTES) + sealed
            database.execute("INSERT INTO writers VALUES (?, ?, ?)", (row, host, writer))
            database.execute("INSERT INTO reports VALUES (1, ?, ?, ?)", report)
    return RunDirectory(path)


def test_a_withdrawal_takes_back_only_the_previews_that_it_names(tmp_path: Path) -> None:
    preview = {"of": 50, "preview": {"outcomes": bytes(PHONES // 2)}}
    previews = [(host, 51, segment, preview) for host in (0, 1) for segment in range(4)]
    withdrawal = 0, 50, 7, {"of": 51, "frozen_begin": 1, "frozen_end": 3}
    of_batches = 1, 50, 7, {"of": 50, "frozen_begin": 1, "frozen_end": 3}
    run = with_marks(tmp_path, *previews, withdrawal, of_batches)
    hosts = [sorted(one.host for one in run.previews(segment)) for segment in range(4)]
    assert hosts == [[0, 1], [1], [1], [0, 1]]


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
    in_a_zone = [replace(batch(0, DECODED), claims_a_zone=True), both[1]]
    assert not broken_by(exported(DECODED, 1), in_a_zone, replace(KILL, kind=Kind.CUT))
    assert Rule.COUNTED_ONCE in broken_by(exported(DECODED, 1), in_a_zone)


def test_guests_may_be_passed_over_only_if_a_fault_made_their_stand_ins_batch_suspect() -> None:
    stand_in, paused = batch(1, DECODED, DECODED), Fault("host-2", Kind.PAUSE, 11.5, 11.7)
    for suspect in replace(stand_in, unconfirmed=True), replace(stand_in, claims_a_zone=True):
        assert not broken_by(exported(DOWN, 0), [suspect], KILL, paused)
        assert Rule.DURABLE in broken_by(exported(DOWN, 0), [suspect], KILL)
    assert Rule.DURABLE in broken_by(exported(DOWN, 0), [stand_in], KILL, paused)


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
