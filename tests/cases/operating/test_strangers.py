"""Keys give only their role's rights, and clients without keys do no harm."""

import asyncio
import contextlib
import gzip
import json
import re
import resource
import socket
import ssl
import subprocess
import threading
import time
import tomllib
import urllib.request
from pathlib import Path

from cases.harness.case import (
    KESTREL,
    PROGRAM,
    TMP,
    UNSURE,
    conclude,
    enter_namespaces,
    finish,
    need,
    wait_for,
    write,
)
from cases.harness.cluster import FOUR_PHONES, STORES, TOWERS, TWO_GROUPS, Cluster, small_cluster
from cases.harness.commands import call, sets, simulate
from cases.harness.keys import granted_to
from cases.harness.library import SMALL
from cases.harness.runs import Run
from cases.marks import fault_case
from promises.link import BROKEN, dial
from promises.schema import message


@fault_case("L10")
def test_one_connection_does_not_blind_the_metrics():
    """One connection with no keys must neither blind a node's metrics nor keep the node from
    ending.
    """
    ADDRESS = "10.102.0.1"
    enter_namespaces()
    subprocess.run(["ip", "addr", "add", f"{ADDRESS}/32", "dev", "lo"], check=True)

    def scrapes(port):
        """Within Prometheus's usual 10 s."""
        tls = ssl.create_default_context(cafile="cluster/authority.pem")
        tls.load_cert_chain(
            "cluster/keys/operator/certificate.pem", "cluster/keys/operator/private-key.pem"
        )
        try:
            with tls.wrap_socket(
                socket.create_connection((ADDRESS, port), 10), server_hostname=ADDRESS
            ) as link:
                link.sendall(b"GET /metrics HTTP/1.0\r\n\r\n")
                return b" 200 " in link.recv(100)
        except OSError:
            return False

    def stranger(port, stop):
        """Begins a TLS record, and adds a byte every 2 s."""
        try:
            with socket.create_connection((ADDRESS, port)) as link:
                link.sendall(b"\x16\x03\x01\x10\x00")
                while not stop.wait(2):
                    link.sendall(b"\x01")
        except OSError:
            pass

    def trial(port, with_stranger):
        node = subprocess.Popen(
            [PROGRAM, "node", "cluster", "host-1", "--data", "data", "--once"],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        stop = threading.Event()
        try:
            if not any(time.sleep(0.3) or scrapes(port) for _ in range(50)):
                raise RuntimeError("the node did not start")
            if with_stranger:
                threading.Thread(target=stranger, args=(port, stop)).start()
            time.sleep(0.5)
            answered = sum(scrapes(port) for _ in range(3))
            node.terminate()
            try:
                node.wait(15)
            except subprocess.TimeoutExpired:
                pass
            return answered, node.poll() is not None
        finally:
            stop.set()
            node.kill()
            node.wait()

    call(
        "init",
        "cluster",
        "--stores",
        ",".join([ADDRESS] * 3),
        "--towers",
        ",".join([ADDRESS] * 2),
        "--collectors",
        ",".join([ADDRESS] * 3),
        "--hosts",
        ADDRESS,
    )
    metrics_port = tomllib.loads(Path("cluster/cluster.toml").read_text())["hosts"][0]["port"] + 2
    if trial(metrics_port, False) != (3, True):
        finish(UNSURE, "the control failed")
    answered, ended = trial(metrics_port, True)
    finish(
        int(answered < 2 or not ended),
        (
            f"with one stranger, {answered} of 3 scrapes were answered, and the node "
            f"{'had ended' if ended else 'still ran'} 15 s after SIGTERM"
        ),
    )


@fault_case("L2")
def test_a_slow_client_does_not_hold_run_up():
    """`run` must print its verdict and end, although a client of the live view is slow to ask."""
    LIMIT = 45  # The last deadline is at 6 s, and --wait is 20.

    def trial(out, is_slow):
        run = Run(out, SMALL, "--segments", 5, "--wait", 20).on_air()
        start = time.monotonic()
        with socket.create_connection(("127.0.0.1", run.live_port())) as client:
            client.sendall(
                b"GET /data HTTP/1.1\r\nHost: localhost\r\n" + (b"" if is_slow else b"\r\n")
            )
            while run.status is None and time.monotonic() < start + LIMIT:
                try:
                    if is_slow:
                        client.sendall(b"X-Slow: 1\r\n")
                except OSError:
                    is_slow = False
                time.sleep(1)
            return run.status, time.monotonic() - start, len(run.printed)

    status, seconds, printed = trial("control", False)
    if status is None or printed == 0:
        finish(UNSURE, "the control did not end")
    print(f"control: ended after {seconds:.0f} s")
    status, seconds, printed = trial("slow", True)
    finish(
        int(status is None),
        (
            f"with one slow client: {'still running' if status is None else 'ended'} "
            f"after {seconds:.0f} s, with {printed} bytes of the verdict printed"
        ),
    )


@fault_case("L3")
def test_a_requests_body_takes_no_memory():
    """A request's body must not take the memory of `run` or of a node. Neither has any use for
    one.
    """

    def peak_mb(pid):
        return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) // 1024

    def growth(pid, port, body):
        before = peak_mb(pid)
        with socket.create_connection(("127.0.0.1", port), timeout=30) as client:
            try:
                client.sendall(
                    b"POST / HTTP/1.1\r\nHost: other.example\r\nContent-Encoding: gzip\r\n"
                    b"Content-Type: text/plain\r\nContent-Length: %d\r\n\r\n" % len(body) + body
                )
                client.recv(1000)
            except ConnectionError:
                pass
        return peak_mb(pid) - before

    small, large = gzip.compress(bytes(1000)), gzip.compress(bytes(400 << 20))
    run = Run("out", SMALL, "--segments", 30).on_air()
    host = next(
        node for node in json.loads(Path("out/nodes.json").read_text()) if node["name"] == "host-1"
    )
    targets = (run.process.pid, run.live_port()), (host["pid"], host["metrics_port"])
    need(max(growth(*target, small) for target in targets) <= 50, "the control grew too")
    grown = [growth(*target, large) for target in targets]
    finish(
        int(max(grown) > 100),
        (
            f"one request of {len(large) // 1024} kB took {grown[0]} MB of run, "
            f"and {grown[1]} MB of host-1"
        ),
    )


@fault_case("L8")
def test_a_watcher_causes_no_needless_work():
    """A browser that watches the live page must cause `run` no more work than it has to:
    answers are not compressed, polls are paced, and a judgement is reused. A slow machine only
    does less of each.
    """
    BROWSER = "gzip, deflate, br, zstd"  # What Chromium accepts from a loopback address.
    POLL_S, REUSE_S = 1, 0.5

    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    encodings = set()

    def get(path):
        address = f"http://127.0.0.1:{run.live_port()}{path}"
        answer = opener.open(urllib.request.Request(address, headers={"Accept-Encoding": BROWSER}))
        encodings.update(answer.headers.get_all("Content-Encoding", []))
        return answer.read()

    def ask_again_and_again(path):
        """The answers, and the seconds that they took."""
        start, answers = time.monotonic(), []
        while len(set(answers)) < 6:
            answers.append(get(path))
        return answers, time.monotonic() - start

    # With short segments, judgements differ unless they are reused.
    short = sets(segment_ms=200, spread_ms=730, budget=400)
    options = ["--phones", 200, "--segments", 7000, *short, "--force"]
    run = Run("out", KESTREL, *options).on_air()
    get("/")
    get("/worker.js")
    polls, polled_s = ask_again_and_again("/next")
    answers, asked_s = ask_again_and_again("/data")
    judgements = len(set(answers))
    conclude(
        not encodings and len(polls) <= polled_s / POLL_S and judgements <= 2 + asked_s / REUSE_S,
        (
            f"compressed with {sorted(encodings)}; {len(polls)} polls in {polled_s:.1f} s; "
            f"{judgements} judgements for {len(answers)} requests in {asked_s:.1f} s"
        ),
    )


@fault_case("S10")
def test_a_hosts_keys_cannot_change_the_store():
    """A host's keys must not be able to change the store."""

    def trial(cluster):
        cluster.start()
        cluster.serving()
        cluster.run("run").on_air().kill()
        need(
            wait_for(lambda: all(len(cluster.ledger(n)) == 4 for n in STORES), 20),
            "plans are missing",
        )
        granted = granted_to(cluster, "host-1")
        time.sleep(6)
        left = [len(cluster.ledger(name)) for name in STORES]
        return (
            min(left) == 4 and not granted,
            f"host-1's keys got {granted}, and the ledgers hold {left} of 4 plans",
        )

    conclude(*trial(small_cluster(1, TWO_GROUPS)))


@fault_case("X1")
def test_a_hosts_keys_cannot_delete_plans():
    """A host's key must not be able to delete committed plans."""
    cluster = Cluster(2, FOUR_PHONES).start()
    cluster.run("first").result()
    wait_for(lambda: all(len(cluster.ledger(name)) == 6 for name in STORES), 60)
    before = [len(cluster.ledger(name)) for name in STORES]
    need(before == [6, 6, 6], f"the ledgers hold {before} plans before the test")
    granted = granted_to(cluster, "host-1")
    time.sleep(6)
    after = [len(cluster.ledger(name)) for name in STORES]
    (listed,) = (run["plans"] for run in cluster.runs().values())
    conclude(
        not granted and after == before and listed == 6,
        (
            f"host-1's keys got {granted}; the ledgers then hold {after} plans, and --list says"
            f" {listed}"
        ),
    )


@fault_case("X2")
def test_a_tower_takes_no_settings_from_a_host():
    """A tower must not take a run's settings from a host.

    The test gives tower-1, on host-2's feed link, settings whose video is a marker file of its
    own.
    """
    MARKER = b"a file that only the tower's machine has"
    Feed = message("FeedMessage")

    def text_of(settings, signer=None):
        text = json.dumps(settings).encode()
        if signer is None:
            return text
        keys = cluster.path / "keys" / signer
        own = ["-signer", keys / "certificate.pem", "-inkey", keys / "private-key.pem"]
        sign = ["openssl", "cms", "-sign", "-binary", "-outform", "PEM", *own]
        return text + subprocess.run(sign, input=text, capture_output=True, check=True).stdout

    async def offer(settings, signer):
        """Whether the tower took the run, and whether the marker came back."""
        tower, run = cluster.places["tower-1"], settings["id"]
        took = greeted = False
        try:
            async with asyncio.timeout(12), dial(
                tower, "feed", cluster.layout.tls(owner="host-2")
            ) as link:

                def send(**body):
                    link.send(Feed(run=run, **body).SerializeToString())

                await link.receive()
                greeted = True
                send(hello={"serial": settings["serial"], "knows_time": True})
                send(settings=text_of(settings, signer))
                send(request={"number": 1, "stream": True})
                start = time.monotonic_ns() + 3 * 10**9
                while True:
                    raw = await link.receive()
                    heard = Feed.FromString(raw)
                    took |= heard.run == run
                    if heard.HasField("time_question"):
                        now = time.monotonic_ns() - start
                        send(
                            time_answer={
                                "asked_ns": heard.time_question.asked_ns,
                                "at_least_ns": now,
                                "at_most_ns": now,
                            }
                        )
                    if MARKER in raw:
                        return took, True
        except BROKEN:
            need(greeted, "the tower never spoke")
            return took, False

    cluster = Cluster(2, FOUR_PHONES).start()
    cluster.run("first", "--segments", 2).result()
    cluster.stop("host-2")
    # The product writes the settings, so that nothing but the sender's role can be wrong with them.
    for segment in range(6):
        for layer in 1, 2:
            (TMP / f"marker-{segment}-{layer}").write_bytes(MARKER)
    files = f'files = "{TMP}/marker-{{segment}}-{{layer}}"'
    simulate(
        write("marked.toml", re.sub("layer_packets.*", files, FOUR_PHONES.read_text())),
        out="marked",
    )
    settings, marked = (
        json.loads(Path(run, "run.json").read_text()) for run in ("first", "marked")
    )
    del settings["checksum"]
    settings.update(
        id=settings["id"] ^ 1, serial=2**62, planner_hint="", scenario=marked["scenario"]
    )
    took, read = map(any, zip(*(asyncio.run(offer(settings, by)) for by in (None, "host-2"))))
    cluster.stop()
    second = cluster.start().run("second", "--segments", 2, "--wait", 15).finish(100)
    print("after a restart of every node, the next run:", second.verdict)
    if not took:
        cluster.stop("host-2")
        need(
            asyncio.run(offer(settings, "tower-2"))[0], "it refuses these settings from a tower too"
        )
    conclude(
        not took and not read and second.status in (0, 1),
        f"the tower took a host's settings: {took}; sent it a local file: {read}",
    )


@fault_case("X3")
def test_a_host_cannot_set_a_towers_time():
    """A tower that knows the run time must not let a host set it."""
    Feed = message("FeedMessage")
    FAR_AHEAD_NS = 1000 * 10**9

    async def tell(cluster, name):
        with contextlib.suppress(*BROKEN):
            tower = cluster.places[name]
            async with dial(tower, "feed", cluster.layout.tls(owner="host-2")) as link:
                run = Feed.FromString(await link.receive()).run
                answer = {
                    "asked_ns": time.clock_gettime_ns(time.CLOCK_BOOTTIME) - 10**6,
                    "at_least_ns": FAR_AHEAD_NS,
                    "at_most_ns": FAR_AHEAD_NS,
                }
                link.send(Feed(run=run, time_answer=answer).SerializeToString())
                await asyncio.sleep(0.1)

    cluster = Cluster(2, FOUR_PHONES).start()
    control = cluster.run("control", "--segments", 4).result()
    need(control["verdict"] == "kept", f"the control run was not kept: {control['reasons']}")
    run = cluster.run("told", "--segments", 10, "--wait", 15).on_air()
    for name in TOWERS:
        asyncio.run(tell(cluster, name))
    result = run.result()
    reached = result["groups"][0]["reached"]
    finish(int(reached < 30), f"{reached} of 40 outcomes reached their target: {result['verdict']}")


@fault_case("X4")
def test_silent_connections_take_no_node_out():
    """Silent connections with no keys must not take a node out of the cluster.

    The nodes may open 512 files, about twice what docs/cluster.md asks for.
    """

    def silent_connections(node, count):
        held = [socket.socket() for _ in range(count)]
        for link in held:
            link.setblocking(False)
            link.connect_ex((node.address, node.metrics_port))
            time.sleep(0.003)
        return held

    resource.setrlimit(resource.RLIMIT_NOFILE, 2 * resource.getrlimit(resource.RLIMIT_NOFILE)[1:])
    cluster = Cluster(2, FOUR_PHONES).start(prefix=["prlimit", "--nofile=512"])
    cluster.run("control", "--segments", 2).result()
    held = [silent_connections(cluster.places[tower], 600) for tower in TOWERS]  # noqa: F841
    result = cluster.run("crowded", "--segments", 2, "--wait", 30).finish(100).json
    whole = "verdict" in result and result["unreported"] == 0 and "off_air" not in result["causes"]
    finish(
        int(not whole),
        (
            "with 600 silent connections to each tower's metrics port: "
            f"{result.get('verdict') or result['error']}"
        ),
    )


@fault_case("M502")
def test_a_machines_name_gives_no_rights():
    """A host's, collector's or tower's keys must not open the store, although a member's machine
    has its name.
    """
    OWNERS = "host-1", "collector-1", "tower-1"

    def trial(owner):
        cluster = Cluster(
            1, home=TMP / owner, place=lambda n: owner if n in STORES else "127.0.0.2"
        )
        cluster.start(*STORES)
        need(wait_for(lambda: all("voting" in cluster.log(n) for n in STORES), 60), "no store")
        granted, to_a_member = granted_to(cluster, owner), granted_to(cluster, STORES[1])
        cluster.kill()
        print(f"{owner} got {granted}; a member passes: {bool(to_a_member)}")
        return to_a_member and not granted

    enter_namespaces()
    names = write("hosts", [f"127.0.0.1 localhost {' '.join(OWNERS)}"])
    subprocess.run(["mount", "--bind", names, "/etc/hosts"], check=True)
    conclude(all(map(trial, OWNERS)), "each had the members' machine named after it")
