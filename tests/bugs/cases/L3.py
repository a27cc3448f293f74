"""A request's body must not take the memory of `run` or of a node. Neither has any use for one."""

import gzip
import json
import re
import socket
from pathlib import Path

from bugs.harness.case import finish, need
from bugs.harness.library import SMALL
from bugs.harness.runs import Run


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
