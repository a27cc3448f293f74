"""A host that plays on unheard, and is then lost."""

import shutil
import signal

from cases.harness.case import CONTROL, conclude, need, write
from cases.harness.cluster import FORTY_PHONES, small_cluster
from cases.harness.commands import rows, summary
from cases.marks import fault_case

# It takes every packet of segments 2 to 4. The host holds them all by 3 s.
BLACKOUT = '[[event]]\nat_s = 2\nfor_s = 3\ngroup = "*"\nloss = 1\n'


@fault_case("V7")
def test_a_host_that_is_cut_off_and_then_lost_is_not_gone_from_what_it_played():
    text = "spread_ms = 0\npromise = 0.75\n" + FORTY_PHONES.read_text() + BLACKOUT
    cluster = small_cluster(3, write("scenario.toml", text), supervised=False).start().serving()
    run = cluster.run("run", "--segments=14", "--wait=8").on_air()
    run.at(3.1)
    if not CONTROL:
        cluster.nodes["host-2"].send_signal(signal.SIGUSR1)
    run.at(6.5)
    cluster.kill("host-2")
    first = run.result()
    cluster.start("host-2")
    cluster.await_reports()
    truth = cluster.fetch("run").json
    need(truth["verdict"] == "broken", f"{summary(first)}, and then {summary(truth)}")
    conclude(first["verdict"] != "kept", f"{summary(first)}, and then {summary(truth)}")


def rewind_to_the_start_of_a_cut(in_place, promise):
    text = f"spread_ms = 0\npromise = {promise}\n" + FORTY_PHONES.read_text() + BLACKOUT
    cluster = small_cluster(2, write("scenario.toml", text), supervised=False).start().serving()
    run = cluster.run("run", "--segments=8", "--wait=8").on_air()
    run.at(3.1)
    cluster.nodes["host-2"].send_signal(signal.SIGUSR1)
    snapshot = shutil.copytree(cluster.data("host-2"), cluster.data("snapshot"))
    run.at(5.5)
    cluster.kill("host-2")
    if in_place and not CONTROL:
        then = (snapshot / "progress").read_bytes()
        (cluster.data("host-2") / "progress").replace(snapshot / "progress").write_bytes(then)
    cluster.start("host-2", data=cluster.data("host-2") if CONTROL else snapshot)
    verdict = run.result()
    return cluster, verdict, sorted({row.segment for row in rows(run.out) if row.absent == "down"})


@fault_case("V9")
def test_nor_down_if_its_disk_is_then_rewound_to_the_start_of_the_cut():
    """With --control, it keeps its disk."""
    _, _, down = rewind_to_the_start_of_a_cut(in_place=False, promise=0.75)
    conclude(2 not in down, f"down in segments {down}")


@fault_case("V14")
def test_if_that_leaves_no_sign_on_its_files_the_run_is_still_not_kept():
    """As when a whole volume is rolled back. Every phone misses 3 of the 8 segments, so the truth
    is 62.5%. Without what host 2 missed, that would read as 71% or more. A copy that is fetched
    later must not be fooled either.

    With --control, it keeps its disk.
    """
    cluster, verdict, down = rewind_to_the_start_of_a_cut(in_place=True, promise=0.7)
    copy = cluster.fetch("copy").json
    conclude(
        "kept" not in (verdict["verdict"], copy["verdict"]),
        f"{summary(verdict)}; down in segments {down}; a copy is {summary(copy)}",
    )
