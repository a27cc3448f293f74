"""One connection with no keys must neither blind a node's metrics nor keep the node from ending."""

import socket
import ssl
import subprocess
import threading
import time
import tomllib
from pathlib import Path

from bugs.harness.case import PROGRAM, UNSURE, enter_namespaces, finish
from bugs.harness.commands import call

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
