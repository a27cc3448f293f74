"""host-1's clock is slewed by a twelfth for 30 s, as a time daemon may. No other host may notice.
"""

from bugs.harness.case import BUG, RIGHT, finish
from bugs.harness.cluster import bare_cluster
from bugs.harness.commands import spoilt
from bugs.harness.runs import STAND
from bugs.harness.shim import OwnClock

scenario = "segments = 42\nspread_ms = 0\n" + STAND.replace("budget = 300", "budget = 125")
clock = OwnClock()
cluster = bare_cluster(4, prefix=lambda name: clock.prefix if name == "host-1" else ())
run = cluster.run(
    "run",
    "--receivers-per-host",
    1,
    "--wait",
    10,
    scenario=scenario.replace("target_layer = 2", "target_layer = 3"),
)
run.on_air()
for step in range(3000):
    run.at(1 + step / 100)
    clock.put_forward(0.01 / 12)
verdict, others = run.result(), run.counts(lambda phone: phone % 4 != 0)
changed = spoilt(others) + sum(n for (_, kind), n in others.items() if kind == "paused")
finish(
    BUG if changed > 50 else RIGHT,
    (
        f"{verdict['verdict']}: {changed} outcomes changed on the three other hosts, "
        f"{spoilt(others, [41])} of 300 in the last segment, 10 s after the slew"
    ),
)
