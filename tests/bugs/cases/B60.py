"""A host's feed fails, while the collectors stand still for 0.9 s of every second. The host hears
them each time they run, so it is not cut off, and the run must not be `kept`.

With --control, the collectors are left alone.
"""

from bugs.harness.case import CONTROL, conclude
from bugs.harness.lab import LabCluster, on
from promises.faults import Kind

COLLECTORS = ("collector-1", "collector-2", "collector-3")
FEED_FAILS = on("host-1", Kind.CUT, 4.3, 12, "tower", "host")
STUTTER = [fault for at in range(12) for fault in on(COLLECTORS, Kind.PAUSE, at + 0.8, at + 1.7)]

cluster = LabCluster(3).start()
verdict = cluster.rehearse("run", FEED_FAILS + ([] if CONTROL else STUTTER), "--segments=9")
cluster.tell("run", verdict)
conclude(
    verdict["verdict"] != "kept" and not verdict["absences"].get("cut_off"),
    f"{verdict['verdict']}; absent {verdict['absences']}; present {verdict['causes']}",
)
