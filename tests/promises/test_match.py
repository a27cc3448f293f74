"""A match on cheap machines needs no step by hand, and its recount can object."""

import shutil
import tempfile
from pathlib import Path

import numpy as np
import pytest

from promises.faults import Fault, Kind
from promises.judge.export import Absence, Cause
from promises.judge.findings import Findings, Rule
from promises.match.recount import Recount
from promises.match.slow_cut import stages
from promises.run_directory import Batch
from promises.runner import check, default_program
from promises.test_judge import PHONES, SEATS, SETTINGS, UNFED, outcomes

GONE = 0, Cause.MISSED, Absence.GONE
AS_SIMULATED = 2, Cause.LOSS, Absence.PRESENT


@pytest.mark.needs(cores=5, faults=True)
@pytest.mark.parametrize("options", [[], ["--failing-feed"]], ids=["kept", "broken"])
def test_the_small_match(options: list[str]) -> None:
    # Not `tmp_path`: the next tests would delete what a failure leaves.
    home = Path(tempfile.mkdtemp(prefix="layercast-"))
    result = check(["match", "small", *options], default_program(), home / "match")
    assert result.findings is not None and not result.findings["violations"], result.output
    shutil.rmtree(home)


@pytest.mark.needs(cores=1)
def test_the_recount_goes_by_the_faults_and_the_batches_whatever_the_export_says() -> None:
    def recounted(exported: tuple[int, ...], *faults: Fault) -> tuple[str | None, set[Rule]]:
        findings = Findings()
        recount = Recount(SETTINGS, list(faults), findings)
        of_host_2 = Batch(1, 1, np.full(PHONES // 2, 2), np.zeros(0, bool), [1], False, False)
        recount.add(10, [of_host_2], outcomes(SEATS, *exported), outcomes(SEATS, *AS_SIMULATED))
        return recount.verdict(), set(findings.violations)

    lost = Fault("host-1", Kind.WIPE, 2, 30)
    unfed = Fault("host-1", Kind.CUT, 2, 30, ("tower", "host"))
    assert recounted(GONE, lost) == ("kept", set())
    assert recounted(UNFED, lost) == ("kept", {Rule.ABSENCE})
    assert recounted(UNFED, unfed) == ("broken", set())
    assert recounted(GONE, unfed) == ("broken", {Rule.ABSENCE})
    assert recounted(AS_SIMULATED, unfed) == ("broken", {Rule.COUNTED_ONCE})
    assert recounted(UNFED) == ("broken", {Rule.ISOLATION})
    assert recounted(GONE, Fault("host-1", Kind.WIPE, 11.5, 30)) == (None, set())

    cut = Fault("host-1", Kind.CUT, 2, 30, ("tower-1", "collector-1"))
    whole = stages(cut, {"tower-1": (2, 20), "collector-1": (4, 30)})
    spreading = stages(cut, {"tower-1": (2, 25), "collector-1": (20, 30)})
    healing = stages(cut, {"tower-1": (2, 30), "collector-1": (4, 6)})
    assert recounted(GONE, *whole) == ("kept", set())
    assert recounted(UNFED, *whole) == ("kept", {Rule.ABSENCE})
    for within_reach in (spreading, healing):
        assert recounted(UNFED, *within_reach) == ("broken", set())
        assert recounted(GONE, *within_reach) == ("broken", {Rule.ABSENCE})
