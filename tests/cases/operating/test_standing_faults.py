"""Crosses each standing fault with each phase of a run, and with `status`, `run` and `stop`.

Each cell has a cluster of its own. The case tries a few, in which each way and each target meets
each phase on air and each command. `CELLS=REGEX` tries those of the whole table whose names match.
"""

import itertools
import os
import re
import signal
from typing import NamedTuple

from cases.harness.case import need, wait_for
from cases.harness.cells import conclude_from_cells, expect, soon
from cases.harness.cluster import COLLECTORS, STORES, TOWERS
from cases.harness.commands import as_json, could_replace, faults, run_id
from cases.harness.processes import children, states_of
from cases.harness.shim import shim
from cases.marks import fault_case

TARGETS = {
    "spares": ("store-1", "tower-1", "collector-1"),
    "host": ("host-1",),
    "towers": TOWERS,
    "members": STORES[:2],
    "collectors": COLLECTORS[:2],
}
SCENARIOS_WAYS = ("kill", "pause", "cut")
# In the last, the first node's disk hangs and the others are dead.
WAYS = (*SCENARIOS_WAYS, "dead", "hung", "disk", "mixed")
# On air under its `run`, on air after that has gone, past its last block, and before air time.
PHASES = ("driven", "left", "over", "starting")
COMMANDS = ("run", "stop")
# A command that cannot succeed need not wait long.
IN_VAIN = "--wait=2"


class Cell(NamedTuple):
    way: str
    target: str
    phase: str
    command: str


def chosen_cells():
    if "CELLS" in os.environ:
        return [
            cell
            for cell in itertools.starmap(Cell, itertools.product(WAYS, TARGETS, PHASES, COMMANDS))
            if re.search(os.environ["CELLS"], "-".join(cell))
            and not (cell.phase == "starting" and cell.way in SCENARIOS_WAYS)
        ]
    return [
        Cell(
            WAYS[way],
            list(TARGETS)[(way + 2 * phase) % 5],
            PHASES[phase],
            COMMANDS[(way + phase) % 2],
        )
        for way in reversed(range(5))
        for phase in range(3)
    ]


class Crossing:
    def __init__(self, cell, cluster):
        self.cell, self.cluster, self.names = cell, cluster, TARGETS[cell.target]
        self.is_struck = cell.way in SCENARIOS_WAYS
        is_liftable = self.is_struck and cell.phase != "driven"
        self.can_start = cell.target == "spares" or is_liftable
        self.is_on_air = cell.phase in ("driven", "left")
        self.stalled = {"disk": self.names, "mixed": self.names[:1]}.get(cell.way, ())
        self.stall = cluster.home / "stall"

    def status(self):
        return as_json("status", self.cluster.path)

    def on_air(self):
        return (self.status()["run"] or {}).get("id")

    def suffers(self, name):
        """What its process shows. A cut shows only in `status`."""
        states = "".join(map(states_of, children(self.cluster.nodes[name].pid)))
        return "kill" if not states else "pause" if set(states) == {"T"} else None

    def suffered(self):
        return {name: way for name in self.cluster.names if (way := self.suffers(name))}

    def begin(self):
        cell, cluster = self.cell, self.cluster
        struck = [(0.2, cell.way, name, 900) for name in self.names if self.is_struck]
        # Whatever ends the run must call this one off.
        never = (800, "kill", "collector-3", 60)
        segments = 3 if cell.phase == "over" else 900
        if self.stalled:
            cluster.stop(*self.stalled)
            cluster.start(*self.stalled, prefix=shim(STALL_FLAG=self.stall)).serving()
        self.old = cluster.run(
            "old", f"--segments={segments}", "--wait=600", faults(*struck, never)
        )
        if cell.phase == "starting":
            need(wait_for(lambda: "cluster's run" in cluster.log("tower-2"), 60, 0.002), "no start")
            self.old.kill()
        else:
            self.old.on_air()
        self.old_id = run_id(self.old.out)
        self.stoppable = {self.old_id, None} if cell.phase == "over" else {self.old_id}
        if cell.way == "dead":
            cluster.kill(*self.names)
        elif cell.way == "hung":
            cluster.signal(signal.SIGSTOP, *self.names)
        elif self.stalled:
            self.stall.touch()
            for name in set(self.names) - set(self.stalled):
                cluster.kill(name)
        else:
            said = [f"{cell.way} {name}." for name in self.names]
            soon(lambda: all(words in self.old.said for words in said), "the faults strike")
            visible = {name: cell.way for name in self.names if cell.way != "cut"}
            # A thread stops only when it next gets a core.
            is_seen = wait_for(lambda: self.suffered() == visible, 30)
            expect(is_seen, f"the processes suffer {self.suffered()}")
        if cell.phase != "driven":
            self.old.kill()
        if cell.phase == "over":
            self.old.at(segments + 1)

    def check_status(self):
        def agrees():
            self.last_status = status = self.status()
            unready = {node["name"] for node in status["nodes"] if not node["ready"]}
            return could_replace(status) == self.can_start and unready >= set(self.names)

        expect(wait_for(agrees, 60), f"status says {self.last_status}")

    def heal(self):
        self.stall.unlink(missing_ok=True)
        self.cluster.start().signal(signal.SIGCONT, *self.names if self.cell.way == "hung" else ())

    def check_run(self):
        options = ["--segments=900", *([] if self.cell.phase == "over" else ["--replace"])]
        new = self.cluster.run("new", *options, *[] if self.can_start else [IN_VAIN])
        expect(new.goes_on_air(120) == self.can_start, f"against status, run says: {new.said}")
        if self.can_start:
            soon(lambda: self.on_air() == run_id(new.out), "the new run is on air")
        else:
            expect(new.status == 4, f"the refusal exits {new.status}")
            expect(self.cell.phase != "driven" or self.old.status is None, self.old.said)
        self.heal()
        hears_towers = not (self.is_struck and self.cell.target == "towers")
        if not self.can_start and self.is_on_air and hears_towers:
            soon(lambda: self.on_air() == self.old_id, "the old run stays on air")
        if self.can_start:
            self.stoppable = {run_id(new.out)}
        elif not self.is_on_air:  # The store may have taken it.
            self.stoppable |= set(re.findall(r"It is run (\w{16})", new.said))
        self.stop()

    def check_stop(self):
        lacks_store = self.cell.target == "members" and not self.is_struck
        lacks_disks = "tower-1" in self.stalled
        if (lacks_store or lacks_disks) and self.cell.phase != "over":
            answer = as_json("stop", self.cluster.path, IN_VAIN)
            expect("stopped" not in answer, f"stop cannot last, but says {answer}")
            self.stoppable.add(None)
            self.heal()
        self.stop()
        self.heal()

    def stop(self):
        answer = as_json("stop", self.cluster.path)
        expect(answer.get("stopped", "") in self.stoppable, f"stop says {answer}")

    def check_the_end(self):
        def is_idle():
            self.last_status = status = self.status()
            return status["run"] is None and all(node["ready"] for node in status["nodes"])

        expect(wait_for(is_idle, 60), f"in the end, status says {self.last_status}")
        soon(lambda: self.old.status is not None, "the old `run` ends")
        suffered = sorted((name, self.cell.way) for name in self.names if self.is_struck)

        def has_the_faults():
            self.fetch = self.cluster.fetch("copy", f"--run={self.old_id}", "--wait=1")
            if "events" not in self.fetch.json:
                return False
            events = sorted((event["node"], event["what"]) for event in self.fetch.json["events"])
            return [event for event in events if event[1] in SCENARIOS_WAYS] == suffered

        has_them = wait_for(has_the_faults, 30)
        expect(has_them, f"the verdict has {self.fetch.json.get('events')}: {self.fetch.said}")
        expect(
            self.cell.phase == "over" or self.fetch.verdict != "kept", "it is cut short, yet kept"
        )


def cross(cell, cluster):
    crossing = Crossing(cell, cluster)
    crossing.begin()
    crossing.check_status()
    crossing.check_run() if cell.command == "run" else crossing.check_stop()
    crossing.check_the_end()


@fault_case("V223")
def test_status_run_and_stop_agree_under_each_standing_fault():
    shim()  # Built once, before the cells race for it.
    conclude_from_cells(chosen_cells(), cross)
