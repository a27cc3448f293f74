"""A whole cluster, on one loopback address unless the case has a network of its own."""

import contextlib
import http.client
import os
import random
import shutil
import sqlite3
import subprocess
import time

from cases.harness.case import DATA, PROGRAM, TMP, enter_namespaces, need, wait_for
from cases.harness.commands import call
from cases.harness.processes import family, kill, send, start
from cases.harness.runs import Command, Run
from promises import cluster as layout

STORES = ("store-1", "store-2", "store-3")
TOWERS = ("tower-1", "tower-2")
COLLECTORS = ("collector-1", "collector-2", "collector-3")
TWO_GROUPS = DATA / "two-groups.toml"
FORTY_PHONES = DATA / "forty-phones.toml"
FOUR_PHONES = DATA / "four-phones.toml"


class Operator:
    """The operator's commands on the cluster in `self.path`. Each `run` has the same options."""

    def __init__(self, home, scenario, options):
        self.home, self.path, self.program = home, home / "cluster", PROGRAM
        self._scenario, self._options = scenario, options

    def launch(self, *words, **how):
        return Command(*words, "--cluster", self.path, program=self.program, **how)

    def run(self, out, *options, scenario=None, **how):
        words = [*self._options, *options, "--cluster", self.path]
        return Run(self.home / out, scenario or self._scenario, *words, program=self.program, **how)

    def fetch(self, out, *options):
        return self.launch("report", self.home / out, *options).finish(100)

    def runs(self):
        """By their ids."""
        listing = self.launch("report", "--list").finish(40)
        need("runs" in listing.json, f"no list: {listing.said}")
        return {run["id"]: run for run in listing.json["runs"]}


class Cluster(Operator):
    """`place` gives a node's address, and `prefix` a command that runs it.

    The hosts of a `pool` have no listed address.
    """

    def __init__(
        self,
        hosts,
        scenario=None,
        options=(),
        *,
        home=TMP,
        supervised=True,
        pool=False,
        place=None,
        prefix=lambda name: (),
    ):
        super().__init__(home, scenario, options)
        self._supervised, self._prefix = supervised, prefix
        own = f"127.{random.randrange(128, 250)}.{random.randrange(250)}.{random.randrange(1, 250)}"
        if place is None:
            print(f"the cluster drew the address {own}", flush=True)
        place = place or (lambda name: own)
        roles = {"stores": STORES, "towers": TOWERS, "collectors": COLLECTORS}
        roles["hosts"] = [f"host-{number + 1}" for number in range(hosts)]
        places = [f"--{role}={','.join(map(place, names))}" for role, names in roles.items()]
        if pool:
            places[-1] = f"--host-count={hosts}"
        call("init", self.path, *places, check=True)
        self.layout = layout.Cluster(self.path)
        self.places = {node.name: node for node in self.layout.nodes}
        self.names = list(self.places)
        self.nodes = {}

    def data(self, name):
        return self.home / "data" / name

    def log_file(self, name):
        return self.home / f"{name}.log"

    def log(self, name):
        return self.log_file(name).read_text()

    def start(self, *names, data=None, prefix=(), options=(), **popen):
        """With no names, all that do not run."""
        options = [*options, *([] if self._supervised else ["--once"])]
        for name in names or [name for name in self.names if name not in self.nodes]:
            words = [self.program, "node", self.path, name, "--data", data or self.data(name)]
            command = [*prefix, *self._prefix(name), *words, *options]
            self.nodes[name] = start(command, self.log_file(name), **popen)
        return self

    def kill(self, *names):
        """With no names, all. So for `stop`."""
        kill(*map(self.nodes.pop, names or list(self.nodes)))

    def stop(self, *names):
        ending = [self.nodes.pop(name) for name in names or list(self.nodes)]
        for node in ending:
            node.terminate()
        for node in ending:
            node.wait(20)

    def signal(self, number, *names):
        """To those nodes and their descendants."""
        for name in names:
            send(family(self.nodes[name].pid), number)

    def wipe(self, *names):
        for name in names:
            shutil.rmtree(self.data(name))

    def _tar(self, action, name):
        words = ["tar", "-C", self.data(name), action, self.home / f"{name}.tar", "."]
        subprocess.run(words, check=True)

    def back_up(self, *names):
        """They must be stopped. So for `restore`."""
        for name in names:
            self._tar("-cf", name)

    def restore(self, *names):
        self.wipe(*names)
        for name in names:
            self.data(name).mkdir()
            self._tar("-xf", name)

    def roll_back(self, *names):
        """As `restore`, but `progress` shows no sign of it, as after a snapshot of the volume."""
        for name in names:
            progress = self.data(name) / "progress"
            same_file = progress.rename(self.home / "progress") if progress.exists() else None
            self.restore(name)
            if same_file:
                then = progress.read_bytes()
                same_file.replace(progress).write_bytes(then)

    def metric(self, name, metric):
        node = self.places[name]
        with contextlib.suppress(OSError, http.client.HTTPException):
            link = http.client.HTTPConnection(node.address, node.port + 2, timeout=1)
            link.request("GET", "/metrics")
            for line in link.getresponse().read().decode().splitlines():
                if line.startswith(f"layercast_{metric}"):
                    return float(line.rpartition(" ")[2])
        return None

    def members_serving(self):
        return sum(self.metric(name, "store_serving") == 1 for name in STORES)

    def serves(self, limit_s=30):
        return wait_for(lambda: self.members_serving() == len(STORES), limit_s)

    def serving(self):
        need(self.serves(40), "the store did not start")
        return self

    def await_reports(self):
        """Until collectors have acknowledged all that the hosts have sealed."""
        hosts = [name for name in self.names if name.startswith("host")]

        def owes(host):
            return self.metric(host, "host_reports_unacknowledged") != 0

        need(wait_for(lambda: not any(map(owes, hosts)), 60), "reports are owed")

    def ledger(self, name):
        """The keys of the plans that a member's ledger holds."""
        file = self.data(name) / "ledger.db"
        with contextlib.closing(sqlite3.connect(f"file:{file}?mode=ro", uri=True)) as database:
            keys = [bytes(key).decode() for (key,) in database.execute("SELECT key FROM records")]
        return sorted(key for key in keys if key.startswith("plans/"))


def small_cluster(hosts, scenario, **how):
    """Each host has one receiver."""
    return Cluster(hosts, scenario, ["--receivers-per-host=1"], **how)


def bare_cluster(hosts, **how):
    """It runs, with no supervisors."""
    return Cluster(hosts, supervised=False, **how).start()


def far_machine(rate):
    """A prefix for commands at 198.18.0.2, which takes in at most `rate` from here, 198.18.0.1."""
    far = start(["unshare", "--net", "sleep", "600"])
    while os.readlink(f"/proc/{far.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
        time.sleep(0.01)
    inside = f"nsenter --target {far.pid} --net"
    steps = f"""ip link add name near type veth peer name far netns {far.pid}
        ip address add 198.18.0.1/24 dev near
        ip link set near up
        tc qdisc add dev near root tbf rate {rate} burst 64kb latency 50ms
        {inside} ip link set lo up
        {inside} ip address add 198.18.0.2/24 dev far
        {inside} ip link set far up"""
    subprocess.run(["sh", "-ec", steps], check=True)
    return inside.split()


def cluster_with_far(names, hosts, scenario):
    """It runs, with those nodes on a machine of their own. Also returns a function of some other
    nodes, for a context in which that machine cannot reach them.
    """
    enter_namespaces()
    far = far_machine("1gbit")
    cluster = Cluster(
        hosts,
        scenario,
        place=lambda name: "198.18.0.2" if name in names else "198.18.0.1",
        prefix=lambda name: far if name in names else (),
    )

    def parted_from(others):
        firsts = (cluster.places[name].port for name in others)
        ports = ", ".join(f"{port}-{port + 4}" for port in firsts)
        return dropping(f"th dport {{ {ports} }}")

    return cluster.start(), parted_from


@contextlib.contextmanager
def dropping(match=""):
    """The packets from `far_machine` that match, in the words of nft."""
    rule = f"ip saddr 198.18.0.2 {match} drop;"
    table = f"table ip cut {{ chain in {{ type filter hook input priority 0; {rule} }}; }}"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    yield
    subprocess.run(["nft", "delete", "table", "ip", "cut"], check=True)


def behind_link(hosts, rate, back_end="198.18.0.1"):
    """Its hosts share one machine, which takes in at most `rate`. Enter namespaces first."""
    far = far_machine(rate)
    return bare_cluster(
        hosts,
        place=lambda name: "198.18.0.2" if name.startswith("host") else back_end,
        prefix=lambda name: far if name.startswith("host") else (),
    )
