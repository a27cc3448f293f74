"""A run of 600 plans is fetched over a link of 100 kbit/s, which docs/store.md allows for."""

import contextlib
import shutil
import sqlite3
import subprocess

from bugs.harness.case import TMP, conclude, enter_namespaces, need
from bugs.harness.cluster import TWO_GROUPS, small_cluster

LINK = """ip netns add far
ip link add name near type veth peer name far netns far
ip address add 198.18.0.1/24 dev near
ip link set near up
ip -n far address add 198.18.0.2/24 dev far
ip -n far link set far up
tc qdisc add dev near root tbf rate 100kbit burst 3000 latency 500ms
tc -n far qdisc add dev far root tbf rate 100kbit burst 3000 latency 500ms"""


def trial(cluster):
    subprocess.run(["sh", "-ec", LINK], check=True)
    cluster.start()
    short = ["--set=segment_ms=20", "--set=spread_ms=0", "--set=plan_ahead=600", "--phones=2"]
    need(
        cluster.run("run", "--segments=600", *short).finish(45).status == 0, "the run was not kept"
    )
    # It has the reports already, so that only plans cross the link.
    shutil.copytree(TMP / "run", TMP / "far")
    with contextlib.closing(sqlite3.connect(TMP / "far/plans.db")) as database, database:
        database.execute("DELETE FROM plans")
    far = ["nsenter", "--net=/run/netns/far"]
    fetch = cluster.launch("report", TMP / "far", prefix=far).finish(125)
    with contextlib.closing(sqlite3.connect(TMP / "far/plans.db")) as database:
        (plans,) = database.execute("SELECT count(*) FROM plans").fetchone()
    return plans == 600, f"the fetch has {plans} of 600 plans, and exits with {fetch.status}"


enter_namespaces()
conclude(*trial(small_cluster(1, TWO_GROUPS, place=lambda name: "198.18.0.1")))
