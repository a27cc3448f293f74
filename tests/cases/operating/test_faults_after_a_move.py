"""Each role moves, another node restarts, and a third dies."""

import signal

from cases.harness.cells import conclude_from_cells, expect, soon
from cases.harness.cluster import COLLECTORS, STORES
from cases.harness.commands import as_json, could_replace, run_id
from cases.marks import fault_case


def move_restart_and_kill(cell, cluster):
    way, moved, restarted, killed = cell

    def lacks_only(*names):
        status = as_json("status", cluster.path)
        unready = {node["name"] for node in status["nodes"] if not node["ready"]}
        return could_replace(status) and status["run"] and unready == set(names)

    old = cluster.run("old", "--segments=900").on_air()
    old.kill()
    if way == "hung":
        cluster.signal(signal.SIGSTOP, moved)
        cluster.nodes["given up"] = cluster.nodes.pop(moved)
    else:
        cluster.stop(moved)
    data = cluster.data("replacement" if way == "hung" else moved)
    cluster.start(moved, data=data, options=["--port=7600"])
    soon(lacks_only, "all are ready after the move")
    cluster.kill(restarted)
    cluster.start(restarted)
    soon(lacks_only, "all are ready after the restart")
    cluster.kill(killed)
    soon(lambda: lacks_only(killed), "the rest are ready after the kill")

    answer = as_json("stop", cluster.path)
    expect(answer == {"stopped": run_id(old.out)}, f"stop says {answer}")
    new = cluster.run("new", "--segments=1").finish(120)
    is_reported = new.status in (0, 1) and not new.json["unreported_hosts"]
    expect(is_reported, f"the next run exits {new.status}: {new.said}")


@fault_case("T301")
def test_after_a_move_and_a_restart_the_cluster_can_spare_a_third_node():
    """The node takes its disk along, or else hangs while a new one replaces it."""
    triples = STORES, COLLECTORS, ("tower-1", "host-1", "tower-2"), ("host-1", "tower-1", "tower-2")
    cells = [(way, *triple) for triple in triples for way in ("hung", "moved")]
    conclude_from_cells(cells, move_restart_and_kill)
