"""Dead hosts are absent, also if the cluster has a further host with no phone."""

from bugs.harness.case import BUG, CROWD, RIGHT, UNSURE, finish
from bugs.harness.commands import faults, spoilt_by_segment
from bugs.harness.runs import Run

dead = faults(*((3, "kill", f"host-{n}", 4) for n in (1, 2)))
runs = [
    Run(f"run-{hosts}", CROWD, "--segments=14", "--phones=2", f"--hosts={hosts}", dead)
    for hosts in (2, 3)
]
control, struck = (
    f"{run.result()['verdict']}, {spoilt_by_segment(run.out).total()} present misses"
    for run in runs
)
finish(
    UNSURE if spoilt_by_segment(runs[0].out) else BUG if spoilt_by_segment(runs[1].out) else RIGHT,
    f"2 phones on 2 hosts: {control}. On 3 hosts: {struck}",
)
