"""A cluster accepts only what its machines can carry, and knows which hosts share one."""

import json
import os
import random
import re
import subprocess
import sys

from cases.harness.case import CONTROL, KESTREL, conclude, enter_namespaces, write
from cases.harness.cluster import Cluster, bare_cluster
from cases.harness.commands import fault, harm, sets, summary
from cases.harness.processes import family, words_of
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


def keep_busy(core, processes, seconds):
    loops = f"for n in $(seq {processes}); do timeout {seconds} sh -c 'while :; do :; done' & done"
    subprocess.run(list(map(str, [*on_core(core), "sh", "-c", f"{loops}; wait"])), check=True)


def fitted_to_two_hosts(*more, spread_ms):
    """Each has a core of its own."""
    cores = {"host-1": on_core(0), "host-2": on_core(1)}
    cluster = bare_cluster(2, prefix=lambda name: cores.get(name, on_core(2)))
    options = "--phones=2000000", "--fit", "--segments=3", "--receivers-per-host=1"
    settings = sets(budget=1040, spread_ms=spread_ms)
    return cluster.run("run", *options, *settings, *more, scenario=KESTREL).on_air()


def take_a_core_briefly(run):
    """Busy processes stand in for a hypervisor that takes the core away."""
    for opening in (1, 2):
        run.at(opening)
        keep_busy(0, processes=40, seconds=0.15)
    verdict = run.result()
    conclude(not harm(verdict), summary(verdict))


@fault_case("KA10", cores=3, alone=True)
def test_a_brief_gap_in_a_cores_time_costs_nothing():
    take_a_core_briefly(fitted_to_two_hosts("--stand-ins=never", spread_ms=950))


@fault_case("KA10d", cores=3, alone=True)
def test_nor_does_it_with_the_default_stand_ins():
    run = fitted_to_two_hosts(spread_ms=950)
    if not json.loads((run.out / "run.json").read_text()).get("stand_ins"):
        conclude(False, "hosts on cores of their own have no stand-ins")
    take_a_core_briefly(run)


@fault_case("V101", cores=3, alone=True)
def test_a_machine_that_slows_costs_nothing_while_another_has_room():
    """Busy processes stand in for the other thread of a rented core."""
    run = fitted_to_two_hosts(spread_ms=750)
    keep_busy(0, processes=2, seconds=4)
    verdict = run.result()
    conclude(not harm(verdict), summary(verdict))


@fault_case("Z1702", cores=3, alone=True)
def test_guests_do_not_wait_on_an_idle_core_for_a_receiver_that_crawls():
    """The stand-in's own receiver is moved to the dead host's core, beside busy processes."""
    cores = {"host-1": on_core(0), "host-2": on_core(1)}
    cluster = Cluster(2, prefix=lambda name: cores.get(name, on_core(2))).start()
    options = "--phones=2000000", "--fit", "--segments=6", "--receivers-per-host=1"
    faults = '--set=fault=[{at_s=0.1,action="kill",node="host-2",for_s=7}]'
    run = cluster.run("run", *options, faults, scenario=KESTREL).on_air()
    words = {pid: words_of(pid) for pid in family(cluster.nodes["host-1"].pid)}
    own = next(pid for pid in words if words[pid][1:3] == ["0", "0"])
    os.sched_setaffinity(own, [on_core(1)[-1]])
    keep_busy(1, processes=5, seconds=7)
    verdict = run.result()
    conclude(verdict["absent_share"] < 0.2, f"{verdict['absent_share']:.0%} were absent")


@fault_case("V63", alone=True)
def test_restarts_of_the_back_end_cost_a_fitted_crowd_nothing():
    """On two cores. A stall of the machine costs far less than the limit."""
    enter_namespaces()
    scenario = """
segments = 45
segment_ms = 200
deadline_ms = 100
budget = 40
video.layer_kbps = [90, 300, 600]
group = [{ name = "stand", phones = 3000000, target_layer = 3, loss = [0.1, 0.2] }]
"""
    for at_s, node in [] if CONTROL else [(1, "tower-2"), (3, "store-2"), (7, "collector-2")]:
        scenario += fault(at_s, "restart", node)
    run = Cluster(3).start().run("run", "--fit", scenario=scenario)
    causes = run.result()["causes"]
    missed = causes.get("missed", 0) / sum(causes.values())
    conclude(missed < 0.002, f"{run.verdict}: {missed:.2%} of the outcomes missed")
