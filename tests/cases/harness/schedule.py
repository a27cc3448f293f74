"""One whole trial in the lab of tests/promises, in a process and namespaces of its own."""

import json
import subprocess
import sys
from pathlib import Path

from cases.harness.case import CROWD, PROGRAM, begin, need
from cases.harness.commands import new_directory, rows, sets
from cases.harness.runs import verdict_of
from promises.faults import Fault, Kind
from promises.lab.conditions import Conditions
from promises.lab.trial import Trial, enter_namespaces, hold


def each(role, first, last):
    return [f"{role}-{number}" for number in range(first, last + 1)]


def rehearse(
    faults,
    hosts,
    segments,
    settings=(),
    network=None,
    lodgers=None,
    may_refuse=False,
    scenario=CROWD,
    receivers=2,
    options=(),
    home=None,
):
    """The verdict and the rows. A fault is (targets, kind, start, end, *peers), in run time."""
    home = home or new_directory()
    options = [f"--segments={segments}", *sets(*settings), *options]
    order = json.dumps(
        [faults, hosts, options, network or {}, lodgers or {}, str(scenario), receivers]
    )
    command = [sys.executable, "-P", __file__, order, home]
    lab = subprocess.run(command, capture_output=True, text=True)
    if may_refuse and "nothing went on air" in lab.stdout + lab.stderr:
        return {"verdict": "refused before air time"}, []
    need((home / "faults.csv").exists(), f"the lab did not finish: {lab.stdout}{lab.stderr}")
    return verdict_of(home / "run"), list(rows(home / "run"))


def _hold(order, home):
    enter_namespaces()
    faults, hosts, options, network, lodgers, scenario, receivers = json.loads(order)
    struck = [
        Fault(target, Kind(kind), start, end, tuple(peers))
        for targets, kind, start, end, *peers in faults
        for target in targets
    ]
    conditions = Conditions(**network)
    trial = Trial(
        Path(scenario), options, struck, hosts, receivers, conditions=conditions, lodgers=lodgers
    )
    hold(trial, PROGRAM, Path(home))


if __name__ == "__main__":
    begin()
    _hold(*sys.argv[1:])
