"""A cluster of separate nodes on this machine, and a slow way to reach it."""

import contextlib
import os
import socket
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from program import Program

COUNTS = {"store": 3, "tower": 2, "collector": 3, "host": 2}
NODES = [f"{role}-{index + 1}" for role, count in COUNTS.items() for index in range(count)]


def init_on_loopback(layercast: Program, cluster: Path) -> str:
    """Returns the address of all nodes. It is this process's own, so its ports are free."""
    here = f"127.77.{os.getpid() // 256 % 256}.{os.getpid() % 250 + 1}"
    places = [word for role, n in COUNTS.items() for word in (f"--{role}s", ",".join(n * [here]))]
    layercast("init", cluster, *places)
    return here


@contextlib.contextmanager
def running_nodes(layercast: Program, cluster: Path) -> Iterator[None]:
    with contextlib.ExitStack() as supervisors:
        for name in NODES:
            supervisor = layercast.start("node", cluster, name, "--data", cluster.parent / name)
            supervisors.enter_context(supervisor)
            supervisors.callback(supervisor.kill)
        yield


@contextlib.contextmanager
def slow_ports(address: str, ports: range, shift: int, bytes_per_s: int) -> Iterator[None]:
    """Forwards each port plus `shift` to that port, each connection at this rate."""

    def pump(source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError), sink:
            while chunk := source.recv(4096):
                time.sleep(len(chunk) / bytes_per_s)
                sink.sendall(chunk)
            sink.shutdown(socket.SHUT_RDWR)

    def forward(listener: socket.socket, port: int) -> None:
        while listener.fileno() >= 0:
            with contextlib.suppress(OSError):
                near = listener.accept()[0]
                far = socket.create_connection((address, port))
                for ends in (near, far), (far, near):
                    threading.Thread(target=pump, args=ends, daemon=True).start()

    with contextlib.ExitStack() as listeners:
        for port in ports:
            listener = listeners.enter_context(socket.create_server((address, port + shift)))
            listener.settimeout(0.2)
            threading.Thread(target=forward, args=(listener, port), daemon=True).start()
        yield
