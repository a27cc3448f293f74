"""A cluster accepts only what its machines can carry, and knows which hosts share one."""

import json
import os
import random
import re
import sys

from cases.harness.case import KESTREL, conclude, enter_namespaces, write
from cases.harness.cluster import bare_cluster
from cases.harness.commands import fault, sets
from cases.harness.runs import STAND, Run
from cases.marks import fault_case


def on_core(number):
    return ["taskset", "--cpu-list", sorted(os.sched_getaffinity(0))[number]]


def is_refused_for(run, reason):
    return run.refused() and reason in run.said


@fault_case("T208")
def test_a_cluster_refuses_what_a_tower_cannot_encode_in_time():
    """A tower on other cores than the operator's must time itself."""
    cluster = bare_cluster(1, prefix=lambda name: on_core(0) if name == "tower-1" else ())
    dense = """
budget = 10000
segments = 2
segment_ms = 20
spread_ms = 0
video.layer_packets = [2500]
coding.scheme = "systematic"
group = [{ name = "stands", phones = 1, target_layer = 1, loss = 0.01 }]
"""
    run = cluster.run("run", "--best-effort", scenario=dense)
    conclude(
        is_refused_for(run, "to encode in time") and "ms to encode" in cluster.log("tower-1"),
        run.said,
    )


@fault_case("T209")
def test_a_cluster_refuses_ten_hosts_on_a_core_with_a_late_spread():
    cluster = bare_cluster(10, prefix=lambda name: on_core(0) if "host" in name else ())
    options = "--phones=40", "--segments=2", *sets(budget=1000, spread_ms=950)
    run = cluster.run("run", *options, scenario=KESTREL)
    conclude(is_refused_for(run, "10 hosts may take every core"), run.said)


@fault_case("KA19")
def test_a_cluster_refuses_a_run_for_which_a_host_lacks_memory():
    enter_namespaces()
    meminfo = write("meminfo", "MemAvailable: 20000 kB\n")
    script = f'mount --bind {meminfo} /proc/meminfo; exec "$@"'
    short = ["unshare", "--mount", "sh", "-ec", script, "sh"]
    cluster = bare_cluster(2, prefix=lambda name: short if name == "host-2" else ())
    run = cluster.run("run", "--phones=40", "--segments=2", scenario=KESTREL)
    conclude(is_refused_for(run, "0.02 GB is free") and "host-2" in run.said, run.said)


@fault_case("T203")
def test_hosts_at_one_address_take_turns_only_if_they_share_a_core():
    cores = {"host-1": on_core(0), "host-2": on_core(1), "host-3": on_core(1)}
    cluster = bare_cluster(3, prefix=lambda name: cores.get(name, ()))
    cluster.run("run", "--segments=2", "--receivers-per-host=1", scenario=STAND).on_air()
    turns = [re.findall(r"(\d+) hosts take turns", cluster.log(host)) for host in cores]
    conclude(turns == [[], ["2"], ["2"]], f"the hosts take turns among {turns}")


@fault_case("T210")
def test_hosts_with_names_of_their_own_take_turns_on_a_shared_core():
    NAMING = (
        "import os, socket, sys; socket.sethostname(sys.argv[1]);"
        " os.execv(sys.argv[2], sys.argv[2:])"
    )

    def container(name):
        words = [*on_core(0), "unshare", "--uts", sys.executable, "-c", NAMING, name]
        return words if "host" in name else ()

    enter_namespaces()
    cluster = bare_cluster(4, prefix=container)
    run = cluster.run("run", "--segments=2", "--receivers-per-host=1", scenario=STAND).on_air()
    sharing = json.loads((run.out / "run.json").read_text()).get("sharing")
    conclude(sharing == [4] * 4, f"the hosts take turns among {sharing}")


@fault_case("T106")
def test_a_host_resumes_in_time_with_large_tables_of_seats():
    dice = random.Random(1)
    write("seats.csv", ["SINR", *(f"{15 + abs(dice.gauss(0, 4)):.3f}" for _ in range(250_000))])
    scenario = """
segments = 7
carrier = { standard = "lte-broadcast", mhz = 10, subframes = 6, mcs = [9] }
video.layer_kbps = [300, 1000]
"""
    for number in range(6):
        scenario += f"""
[[group]]
name = "stand-{number}"
phones = 100
target_layer = 2
sinr_db = {{ file = "seats.csv", column = "SINR" }}
fading = false
"""
    took = Run("run", scenario + fault(1.5, "restart", "host-1")).result()["slowest_resume"]
    conclude(0 < took <= 2, f"the host took {took} segments to resume")
