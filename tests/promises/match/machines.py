"""A pool of rented machines in the lab. Its nodes run under their supervisors."""

import contextlib
import math
import os
import subprocess
import time
from dataclasses import replace
from pathlib import Path

from promises.cluster import Node
from promises.faults import Fault, Kind, role_of
from promises.history import Log, now
from promises.judge.links import COLLECTORS, STORES, TOWERS
from promises.lab.conditions import PERFECT
from promises.lab.disk import Disk
from promises.lab.lab import NOTICE_S
from promises.lab.network import Network, address
from promises.lab.node import LabNode
from promises.match.sizes import Match, is_slow
from promises.match.slow_cut import cut_slowly, stages


def _cores(node: str, equal_hosts: bool) -> list[int]:
    """Of unequal hosts, half have a third of the hosts' cores, and so half the others' speed."""
    cores = sorted(os.sched_getaffinity(0))
    for_hosts = len(cores) - max(2, len(cores) // 8)
    third = for_hosts // 3
    if (for_hosts if equal_hosts else third) < 1:
        raise RuntimeError(f"this match needs at least {3 if equal_hosts else 5} cores")
    if equal_hosts:
        return cores[:for_hosts] if role_of(node) == "host" else cores[for_hosts:]
    if role_of(node) != "host":
        return cores[3 * third :]
    return cores[2 * third : 3 * third] if is_slow(node) else cores[: 2 * third]


class Machines:
    def __init__(self, program: Path, home: Path, match: Match, faults: list[Fault]) -> None:
        """`faults` are those that will strike."""
        self._program = program
        self._home = home
        self._equal_hosts = match.equal_hosts
        self._cut_edge_s = match.cut_edge_s
        self._log = Log(home / "history" / "lab.jsonl")
        self._vanished = contextlib.ExitStack()
        self._running: dict[str, LabNode] = {}
        self.cluster = home / "cluster"
        self.names = [*STORES, *TOWERS, *COLLECTORS, *match.host_names]
        successors = [f.node for f in faults if f.kind is not Kind.CUT and math.isfinite(f.end)]
        self._all = [Node(name, address(n), 0) for n, name in enumerate(self.names + successors)]
        self._unused = list(self._all)
        self._network = Network(self._all, PERFECT, home)
        listed = self._all[: len(self.names)]
        places = (
            f"--{role}s={','.join(node.address for node in listed if node.role == role)}"
            for role in ("store", "tower", "collector")
        )
        init = [str(program), "init", str(self.cluster), *places, f"--host-count={match.hosts}"]
        subprocess.run(init, check=True, stdout=subprocess.DEVNULL)

    def start(self, name: str) -> None:
        """On a new machine, which has the files that `init` wrote and an empty disk."""
        machine = next(node for node in list(self._unused) if node.name == name)
        self._unused.remove(machine)
        own = self._home / "nodes" / f"{name}@{machine.address}"
        pinned = ["taskset", "--cpu-list", ",".join(map(str, _cores(name, self._equal_hosts)))]
        command = [*pinned, str(self._program), "node", str(self.cluster), name]
        node = LabNode(machine, command, Disk(own, set(), Path()), own / "log", self._log)
        self._running[name] = node
        node.tend()

    def addresses(self) -> dict[str, str]:
        """Of the nodes that run."""
        return {name: node.node.address for name, node in self._running.items()}

    def strike(self, faults: list[Fault]) -> list[Fault]:
        """One loss, or the rows of one cut, on the wall clock. Returns them as they really were."""
        first = faults[0]
        time.sleep(max(0.0, first.start - now()))
        start = now()
        with contextlib.ExitStack() as undo:
            if first.kind is Kind.CUT:
                inside = {fault.node for fault in faults}
                near = [node for node in self._all if node.name in inside]
                far = [node for node in self._all if node.name in first.peers]
                if self._cut_edge_s:
                    links = cut_slowly(self._network, near, far, first.span, self._cut_edge_s)
                    return [row for fault in faults for row in stages(fault, links[fault.node])]
                undo.enter_context(self._network.parting(near, far))
            else:
                self._take_away(first)
                if math.isinf(first.end):
                    return [replace(first, start=start)]
                undo.callback(self.start, first.node)
            time.sleep(max(0.0, first.end - now()))
        end = now()
        return [replace(fault, start=start, end=end) for fault in faults]

    def switch_off(self) -> None:
        for node in self._running.values():
            with node.killed():
                pass

    def _take_away(self, loss: Fault) -> None:
        """Without notice its links are not closed, but fall silent."""
        node = self._running.pop(loss.node)
        if loss.kind is Kind.NOTICE:
            self._vanished.enter_context(node.killed(NOTICE_S))
        self._vanished.enter_context(self._network.parting([node.node], self._all))
        self._vanished.enter_context(node.killed())
