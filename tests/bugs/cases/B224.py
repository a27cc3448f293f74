"""As J202, but it is a burst of radio loss that costs the phones a segment. After its deadline, the
hosts freeze with their clocks for 0.4 s. That must not turn `broken` into `kept`.

To freeze the hosts with their clocks is the same as to put everybody else's clock forward at once.
With --control, nothing freezes.
"""

from bugs.harness.case import CONTROL, conclude
from bugs.harness.cluster import bare_cluster
from bugs.harness.runs import STAND, Run
from bugs.harness.shim import OwnClock

BURST = '[[event]]\nat_s = 2\nfor_s = 1\ngroup = "*"\nloss = 0.9\n'

clock = OwnClock()
cluster = bare_cluster(2, prefix=lambda name: () if "host" in name else clock.prefix)
options = ["--cluster", cluster.path, "--receivers-per-host", 1, "--wait", 15]
scenario = "segments = 7\nspread_ms = 0\n" + STAND + BURST
run = Run("run", scenario, *options, prefix=clock.prefix).on_air()
run.at(4.4)
clock.put_forward(0 if CONTROL else 0.4)
verdict = run.result()
conclude(verdict["verdict"] != "kept", f"{verdict['headline']}; present {verdict['causes']}")
