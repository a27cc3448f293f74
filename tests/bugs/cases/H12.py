"""On a run that sizing advised, restarts of a tower, store members and collectors must take no CPU
from the phones, and cost nothing.
"""

import contextlib
import os
import time

from bugs.harness.case import BUG, KESTREL, RIGHT, UNSURE, few_cores, finish, need
from bugs.harness.commands import fault, harm, spoilt
from bugs.harness.processes import children, family, words_of
from bugs.harness.runs import Run, largest_accepted

options = ["--set", "budget=1040", "--segments", 36]
STRUCK = (4, 12, 20, 28)
NODES = ("tower-1", "store-1", "store-2", "collector-1", "collector-2", "collector-3")
faults = "".join(
    fault(segment + 1.6 + segment / 200, "restart", node) for segment in STRUCK for node in NODES
)


def cpus_of(*pids):
    """Those that any of their threads may use."""
    cpus = set()
    for pid in pids:
        with contextlib.suppress(OSError):
            for thread in os.listdir(f"/proc/{pid}/task"):
                cpus |= os.sched_getaffinity(int(thread))
    return cpus


few_cores()
phones = largest_accepted(KESTREL.read_text() + faults, *options)
run = Run("run", KESTREL.read_text() + faults, *options, "--phones", phones, "--fit").on_air()
operator, hosts = run.process.pid, [run.pid_of(f"host-{number}") for number in (1, 2)]
# A tower that could fall behind is free until it restarts.
first_towers = [run.pid_of(f"tower-{number}") for number in (1, 2)]
of_phones, of_back_end, seen = set(), set(), set()
while time.monotonic() < run.zero + 33:
    nodes = set(children(operator)) - {*hosts, *first_towers}
    seen |= {pid for pid in nodes if set(words_of(pid)) & set(NODES)}
    of_phones |= cpus_of(*family(hosts[0]), *family(hosts[1]))
    of_back_end |= cpus_of(operator, *(pid for node in nodes for pid in family(node)))
    time.sleep(0.2)
verdict = run.result()
need(len(seen) >= len(STRUCK) * len(NODES), f"only {len(seen)} starts were seen")
lacking = {cause: count for cause, count in harm(verdict).items() if cause != "missed"}
counts = run.counts()
struck = spoilt(counts, [segment + lag for segment in STRUCK for lag in (0, 1)])
calm = spoilt(counts, [segment + lag for segment in STRUCK for lag in (-2, -1, 5)])
is_apart = not of_phones & of_back_end and not lacking and not verdict["unreported"]
figure = (
    f"{verdict['phones']} phones use CPUs {sorted(of_phones)}, and the back end "
    f"{sorted(of_back_end)}; {struck} missed at the restarts, and {calm} in calm; "
    f"spoilt {harm(verdict)}; unreported {verdict['unreported']}"
)
if not is_apart or struck > 3 * calm + phones // 1000:
    finish(BUG, figure)
finish(RIGHT if calm < phones // 100 else UNSURE, figure)
