"""The witness tells a stall of the whole machine from load, and from a stall of some cores."""

import pytest

from promises.lab.witness import OUTSIDE_CORES, Delay, Witness, stalls_in

OWN, OUTSIDE = {1, 2}, {0}


def late(cores: set[int], due: float, woke: float, busy_s: float = 0) -> list[Delay]:
    return [Delay(core, due, woke, busy_s) for core in cores]


def test_a_stall_lasts_only_while_every_core_stands_still() -> None:
    delays = late(OUTSIDE, 1, 9) + late({1}, 2, 4) + late({1}, 5, 10) + late({2}, 3, 8)
    assert stalls_in(delays, OWN, OUTSIDE) == [(3, 4), (5, 8)]
    for running in OWN | OUTSIDE:
        assert not stalls_in(late((OWN | OUTSIDE) - {running}, 1, 9), OWN, OUTSIDE)


def test_a_wait_for_the_cpu_is_no_stall() -> None:
    for outside in (OUTSIDE, set[int]()):
        assert not stalls_in(late(OWN | outside, 1, 4, busy_s=2.97), OWN, outside)
        assert stalls_in(late(OWN | outside, 1, 4, busy_s=2), OWN, outside) == [(1, 2)]


def test_the_proof_must_come_from_outside_if_there_is_a_core_there() -> None:
    assert not stalls_in(late(OWN, 1, 4) + late(OUTSIDE, 1, 4, busy_s=3), OWN, OUTSIDE)
    assert stalls_in(late(OWN, 1, 4, busy_s=3) + late(OUTSIDE, 1, 4), OWN, OUTSIDE) == [(1, 4)]


def test_a_core_that_it_cannot_have_is_an_error(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv(OUTSIDE_CORES, "1023")
    with pytest.raises(RuntimeError, match="cannot run on core 1023"):
        Witness()
