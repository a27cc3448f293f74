"""The nodes of one cluster, and how each kind of fault strikes them."""

import contextlib
import itertools
import math
import os
import signal
import subprocess
import time
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import replace
from pathlib import Path

from promises import margins
from promises.cluster import Cluster, Node
from promises.etcd import UNANSWERED, Member
from promises.faults import CUTS, KILLS, Fault, Kind
from promises.history import Admitted, Held, Log, Started, now
from promises.lab.cohort_stops import stop_at_work
from promises.lab.conditions import Conditions
from promises.lab.disk import FLIPS, Disk
from promises.lab.forger import forge_datagrams
from promises.lab.network import Network, address
from promises.lab.node import LabNode, send, stopped
from promises.lab.ring_tap import RingTap
from promises.lab.strangers import doors_open_to_strangers
from promises.lab.tools import compile_c
from promises.metrics import read_counters
from promises.run_directory import Settings, reports_on_disk

# As a fault's target: whichever member leads when the fault strikes.
STORE_LEADER = "store-leader"
KILL_AGAIN_S = 0.05
NOTICE_S = 3.0
HOGS = 150
FORGED = "datagrams forged"
DATAGRAM_COUNTERS = "layercast_datagram"
# No node sends such things, so they were garbled or forged, and then let in.
GARBAGE_COUNTERS = ("layercast_feed_bad_messages_total", "layercast_feed_bundles_differing_total")


def init_cluster(program: Path, path: Path, hosts: int, lodgers: dict[str, str]) -> Cluster:
    """Each node has a machine of its own, but for `lodgers`, which share another node's."""
    counts = {"store": 3, "tower": 2, "collector": 3, "host": hosts}
    names = {role: [f"{role}-{n + 1}" for n in range(count)] for role, count in counts.items()}
    addresses = {name: address(n) for n, name in enumerate(itertools.chain(*names.values()))}
    options = [
        f"--{role}s={','.join(addresses[lodgers.get(name, name)] for name in own)}"
        for role, own in names.items()
    ]
    subprocess.run([str(program), "init", path, *options], check=True, stdout=subprocess.DEVNULL)
    return Cluster(path)


class Lab:
    def __init__(
        self,
        program: Path,
        home: Path,
        hosts: int,
        faults: list[Fault],
        conditions: Conditions,
        rival_towers: bool,
        lodgers: dict[str, str],
    ) -> None:
        """`faults` are those that will strike."""
        self._program = program
        self._home = home
        self._log = Log(home / "history" / "lab.jsonl")
        self.cluster = init_cluster(program, home / "cluster", hosts, lodgers)
        self._network = Network(self.cluster.nodes, conditions, home)
        self._hosts_in_turn = itertools.cycle(self.cluster.with_role("host"))
        self._flips = itertools.cycle(FLIPS)
        self._for_good = contextlib.ExitStack()
        self._forged: list[int] = []
        self.nodes: dict[str, LabNode] = {}
        self._faults = faults
        self._shim = compile_c("disk_shim", home, "-shared", "-fPIC")
        for node in self.cluster.nodes:
            is_a_rival = rival_towers and node.name == "tower-2"
            self._add_node(node, *["--assume-independent"] * is_a_rival)

    def _add_node(self, node: Node, *options: str) -> None:
        own = self._home / "nodes" / node.name
        kinds = {fault.kind for fault in self._faults if fault.node == node.name}
        command = [str(self._program), "node", str(self.cluster.path), node.name, "--once"]
        disk = Disk(own, kinds, self._shim)
        added = LabNode(node, [*command, *options], disk, own / "log", self._log)
        # Another thread may be tending the nodes.
        self.nodes = self.nodes | {node.name: added}

    def add_host(self, at: float) -> None:
        """With new keys and a machine of its own, at that time of the wall clock."""
        time.sleep(max(0.0, at - now()))
        command = [str(self._program), "add-hosts", str(self.cluster.path), "--count=1"]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        host = Cluster(self.cluster.path).with_role("host")[-1]
        host = replace(host, address=address(len(self.nodes)))
        self._network.attach(host.address)
        self._add_node(host)

    def tend(self) -> None:
        for node in self.nodes.values():
            node.tend()

    def store_leader(self) -> str | None:
        for node in self.cluster.with_role("store"):
            with contextlib.suppress(*UNANSWERED):
                if Member(node, self.cluster.tls(), patience_s=0.5).leads():
                    return node.name
        return None

    def read_meters(self) -> Counter[str]:
        """The figures of the network, and what the nodes that now run have counted of it."""
        figures = Counter({**self._network.figures(), FORGED: sum(self._forged)})
        for node in self.cluster.with_role("tower") + self.cluster.with_role("host"):
            for name, count in read_counters(node, self.cluster.tls()).items():
                if name.startswith(DATAGRAM_COUNTERS):
                    figures[name] += count
                if name in GARBAGE_COUNTERS and count:
                    self._log.add(Admitted(now(), node.name, f"{count} of {name}"))
        return +figures

    def look_into_a_ring(self, started: Started) -> None:
        """Of each host in turn."""
        for tap in self._ring_taps(next(self._hosts_in_turn), started):
            tap.look()

    def watch_openings(self, started: Started, settings: Settings) -> None:
        """Of the whole run, each on the next host."""
        hosts = itertools.cycle(self.cluster.with_role("host"))
        for segment, host in zip(range(settings.segments), hosts):
            opening_s = settings.opening_s(segment)
            begin_s = segment * settings.segment_s - settings.extra_head_start_s
            wait_s = started.latest + (begin_s + opening_s) / 2 - now()
            # With an extra head start, a block may have no clock until it opens.
            timed_by = segment - 1 if settings.extra_head_start_s else segment
            if wait_s > 0:
                time.sleep(wait_s)
                for tap in self._ring_taps(host, started):
                    tap.look_around(segment, opening_s, timed_by)

    def stop_at_work(self, target: str, started: Started, settings: Settings) -> list[Fault]:
        """A receiver, in each segment. Returns the pauses."""
        host, receiver = target.split("/")
        return stop_at_work(self.nodes[host], int(receiver), settings, started.latest, self._log)

    def _ring_taps(self, host: Node, started: Started) -> list[RingTap]:
        pids = self.nodes[host.name].pids("host")
        return [RingTap(host.name, pid, started, self._log) for pid in pids]

    def keep_old_copies(self) -> None:
        """What a rewind goes back to, until a later kill leaves a newer copy."""
        for node in self.nodes.values():
            with stopped(node.pids()):
                node.disk.keep_old_copy()

    def strike(self, fault: Fault) -> Fault:
        """Carries out a fault whose times are on the wall clock. Returns it as it really was."""
        time.sleep(max(0.0, fault.start - now()))
        if fault.target == STORE_LEADER:
            fault = replace(fault, target=self.store_leader() or "store-1")
        start = now()
        margins.note_strike(start - fault.start)
        if math.isinf(fault.end):
            self._for_good.enter_context(self._effect(fault))
            return replace(fault, start=start)
        with self._effect(fault):
            time.sleep(max(0.0, fault.end - now()))
            end = now()
        return replace(fault, start=start, end=end)

    def _effect(self, fault: Fault) -> contextlib.AbstractContextManager[None]:
        node = self.nodes[fault.node]
        if fault.kind in KILLS:
            return self._kill_receivers(node, fault) if fault.part else self._kill(node, fault.kind)
        if fault.kind in CUTS:
            return self._cut(node, fault)
        effects: dict[Kind, Callable[[], contextlib.AbstractContextManager[None]]] = {
            Kind.PAUSE: lambda: stopped(node.pids(fault.part)),
            Kind.FULL: node.disk.full,
            Kind.STALL: lambda: node.disk.held_up(Kind.STALL),
            Kind.SLOW: lambda: node.disk.held_up(Kind.SLOW),
            Kind.COLD: lambda: node.disk.held_up(Kind.COLD),
            Kind.STARVE: lambda: self._starve(node.pids(fault.part)),
            Kind.STRANGER: lambda: self._intrude(node.node, fault.end),
            Kind.NO_UDP: lambda: self._network.blocking_udp(node.node),
        }
        return effects[fault.kind]()

    @contextlib.contextmanager
    def _kill(self, node: LabNode, kind: Kind) -> Iterator[None]:
        with node.killed(NOTICE_S if kind is Kind.NOTICE else 0):
            if kind is Kind.POWER:
                node.disk.lose_unsynced_writes()
            if node.node.role == "collector":
                self._log.add(Held(now(), node.node.name, reports_on_disk(node.disk.data), False))
            if kind in (Kind.WIPE, Kind.NOTICE):
                node.disk.wipe()
            elif kind is Kind.REWIND:
                node.disk.rewind()
            elif kind is Kind.FLIP:
                node.disk.flip(next(self._flips))
            else:
                node.disk.keep_old_copy()
            yield

    @contextlib.contextmanager
    def _kill_receivers(self, host: LabNode, fault: Fault) -> Iterator[None]:
        """Again whenever they restart, until the fault ends."""
        send(host.pids(fault.part), signal.SIGKILL)
        while now() + KILL_AGAIN_S < fault.end:
            time.sleep(KILL_AGAIN_S)
            send(host.pids(fault.part), signal.SIGKILL)
        yield

    def _cut(self, target: LabNode, fault: Fault) -> contextlib.AbstractContextManager[None]:
        node = target.node
        peers = [peer for peer in self.cluster.nodes if peer != node and fault.cuts_from(peer.name)]
        outward = [(node, peer) for peer in peers if fault.kind is not Kind.DEAF]
        inward = [(peer, node) for peer in peers if fault.kind is not Kind.MUTE]
        return self._network.dropping(outward + inward)

    @contextlib.contextmanager
    def _starve(self, pids: list[int]) -> Iterator[None]:
        """Makes them share one core with busy loops of ordinary priority."""
        cores = os.sched_getaffinity(0)
        loop = ["sh", "-c", "read -r start; while :; do :; done"]
        gate, opener = os.pipe()
        hogs = [subprocess.Popen(loop, stdin=gate) for _ in range(HOGS)]
        for pid in [*(hog.pid for hog in hogs), *pids]:
            os.sched_setaffinity(pid, {max(cores)})
        os.close(gate)
        os.close(opener)
        yield
        for hog in hogs:
            hog.kill()
        for hog in hogs:
            hog.wait()
        for pid in pids:
            os.sched_setaffinity(pid, cores)

    @contextlib.contextmanager
    def _intrude(self, node: Node, until: float) -> Iterator[None]:
        other = init_cluster(self._program, self._home / f"strangers-at-{node.name}", 1, {})
        for door in doors_open_to_strangers(node, self.cluster, other):
            self._log.add(Admitted(now(), node.name, door))
        self._forged.append(forge_datagrams(node, until))
        yield
