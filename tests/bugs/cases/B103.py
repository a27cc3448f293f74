"""No fault, but 18% of the packets between all nodes are lost. The run must stay on air."""

from bugs.harness.case import CONTROL, TMP, conclude
from bugs.harness.cluster import FOUR_PHONES
from bugs.harness.lab import LabCluster
from promises.lab.conditions import Conditions

cluster = LabCluster(1).start()
settings = "--segments=160", "--set=segment_ms=250", "--set=plan_ahead=12"
run = cluster.air("run", *settings, scenario=FOUR_PHONES)
Conditions(loss=0 if CONTROL else 0.18).impose(TMP, "")
verdict = run.result()
conclude(not verdict["causes"].get("off_air"), f"{verdict['verdict']}: {verdict['causes']}")
