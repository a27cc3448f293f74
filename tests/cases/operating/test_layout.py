"""The files and addresses that describe a cluster."""

import re
import subprocess

from cases.harness.case import CONTROL, PROGRAM, TMP, conclude, enter_namespaces, need, write
from cases.harness.cluster import FORTY_PHONES, FOUR_PHONES, TOWERS, far_machine, small_cluster
from cases.harness.commands import call
from cases.harness.tables import record, sum_up
from cases.marks import case, fault_case


@case("F12")
def test_a_hosts_file_gives_its_hosts_or_is_refused():
    """A hosts file has one address a line. Any other file must give its two hosts, or be
    refused.
    """
    OTHERS = ["--stores", "s1,s2,s3", "--towers", "t1,t2", "--collectors", "c1,c2,c3"]
    for number, (name, text, may_refuse) in enumerate(
        [
            ("one a line, with a comment and CRLF", "# rack 1\r\nh1\r\nh2\r\n", False),
            ("an address and its name", "192.0.2.5 node5\n192.0.2.6 node6\n", True),
            (
                "two columns under headings",
                "name,address\nnode5,192.0.2.5\nnode6,192.0.2.6\n",
                True,
            ),
            ("a title", "Arena hosts\nh1\nh2\n", True),
            ("a remark after an address", "h1 spare\nh2\n", True),
            ("a comment, and CR alone", "h1\r# rack 2\rh2\r", True),
        ]
    ):
        (TMP / "hosts.txt").write_bytes(text.encode())
        status = subprocess.run(
            [PROGRAM, "init", f"c{number}", *OTHERS, "--hosts-file", "hosts.txt"],
            capture_output=True,
            timeout=60,
        ).returncode
        hosts = len(list(TMP.glob(f"c{number}/keys/host-*")))
        record(
            name,
            may_refuse if status == 2 else (status, hosts) == (0, 2),
            f"status {status}, {hosts} hosts for 2",
        )
    sum_up()


@case("F14")
def test_a_very_deep_key_is_refused():
    """A cluster.toml with a very deep key must be refused, as a scenario with one is."""
    write("cluster/cluster.toml", "format = 1\n" + "a." * 200_000 + "a = 1\n")
    status = subprocess.run(
        [PROGRAM, "node", "cluster", "host-1", "--data", "data"], capture_output=True, timeout=60
    ).returncode
    record("a key with 200,000 dots", status == 2, f"status {status}")
    sum_up()


@case("J245")
def test_a_heading_is_no_host():
    """A heading or a rule in a hosts file must not become a host."""
    OTHERS = ["--stores", "s1,s2,s3", "--towers", "t1,t2", "--collectors", "c1,c2,c3"]
    for number, top in enumerate(["# address", "address", "---"]):
        file = write("hosts.txt", [top, "h1", "h2"])
        status = call("init", TMP / f"c{number}", *OTHERS, "--hosts-file", file).returncode
        hosts = len(list(TMP.glob(f"c{number}/keys/host-*")))
        is_right = (status, hosts) == (0, 2) or (status == 2 and not top.startswith("#"))
        record(top, is_right, f"status {status}, {hosts} hosts for 2")
    sum_up()


@fault_case("O31")
def test_moved_towers_serve_a_run():
    """cluster.toml says that a tower may be moved to another address. Both towers, which `init`
    knew by the name of their machine, are moved. The cluster must serve a run.

    With --control, they stay.
    """

    def trial(cluster):
        file = cluster.path / "cluster.toml"
        need("You may move a tower" in file.read_text(), "the file no longer allows it")
        if not CONTROL:
            file.write_text(file.read_text().replace('"localhost"', '"127.0.0.3"'))
        run = cluster.start().serving().run("run", "--segments=1", "--wait=10").finish()
        return run.status == 0, f"status {run.status}: {run.verdict}"

    def place(name):
        return "localhost" if name in TOWERS else "127.0.0.2"

    enter_namespaces()
    conclude(*trial(small_cluster(1, FORTY_PHONES, place=place)))


@fault_case("O5")
def test_nodes_listen_on_ipv6():
    """Nodes whose names have only an IPv6 address must listen there.

    With --control, the name has an IPv4 address.
    """
    enter_namespaces()

    def trial():
        address = "10.9.0.1" if CONTROL else "fd00::1"
        names = TMP / "hosts"
        names.write_text(f"127.0.0.1 localhost\n{address} box\n")
        subprocess.run(["mount", "--bind", names, "/etc/hosts"], check=True)
        subprocess.run(["ip", "address", "add", address, "dev", "lo"], check=True)
        cluster = small_cluster(2, FORTY_PHONES, place=lambda name: "box").start()
        run = cluster.run("match", "--segments=3", "--wait=20").finish()
        return run.status == 0, f"box is {address}: status {run.status}, {run.verdict[:90]}"

    conclude(*trial())


@fault_case("M500")
def test_a_moved_tower_is_a_true_spare():
    """A tower moves, and no other node restarts. It must serve a run alone."""

    def place(name):
        return "localhost" if name == "tower-1" else "127.0.0.2"

    def trial(cluster):
        cluster.start().serving().stop(*TOWERS)
        file = cluster.path / "cluster.toml"
        file.write_text(file.read_text().replace('"localhost"', '"127.0.0.3"'))
        run = cluster.start("tower-1").run("run", "--segments=1", "--wait=20").finish()
        return run.status == 0, f"on the moved tower alone: {run.verdict}"

    enter_namespaces()
    conclude(*trial(small_cluster(2, FOUR_PHONES, place=place)))


@fault_case("M500b")
def test_nodes_on_another_machine_need_no_new_layout():
    """One node of each role starts on another machine than cluster.toml says, and so does a host
    that has no address there. A run that needs them all must be kept.
    """
    MOVED = ("store-1", "tower-1", "collector-1", "host-1", "host-2")

    enter_namespaces()
    far = far_machine("100mbit")
    cluster = small_cluster(2, FOUR_PHONES, place=lambda name: "198.18.0.1")
    file = cluster.path / "cluster.toml"
    file.write_text(re.sub(r'address = "[^"]*", (.*host-2)', r"\1", file.read_text()))
    cluster.start(*MOVED, prefix=far).start()
    run = cluster.run("run", "--segments=10", "--set=plan_ahead=6", "--wait=20")
    if not run.goes_on_air() or "Starting although" in run.said:
        conclude(False, run.said)
    cluster.kill("store-2", "tower-2", "collector-2")
    conclude(run.finish().status == 0, f"on the nodes that moved: {run.verdict}")


@fault_case("M530")
def test_a_moved_tower_that_comes_late_is_a_true_spare():
    """A tower comes up at a new address once the run is on air, and then the other dies."""

    def place(name):
        return "localhost" if name == "tower-1" else "127.0.0.2"

    enter_namespaces()
    cluster = small_cluster(2, FOUR_PHONES, place=place)
    cluster.start().serving().stop("tower-1")
    file = cluster.path / "cluster.toml"
    file.write_text(file.read_text().replace('"localhost"', '"127.0.0.3"'))
    run = cluster.run("run", "--segments=10", "--wait=20").on_air()
    cluster.start("tower-1")
    run.at(4)
    cluster.kill("tower-2")
    conclude(run.result()["verdict"] == "kept", f"on the moved tower alone: {run.verdict}")
