"""A cut of 1 s must change no outcome, also where the other nodes are known by a name in DNS.

All of it, the name server too, runs in namespaces of this script's own.
"""

import socket
import subprocess
import threading
import time

from bugs.harness.case import BUG, CONTROL, RIGHT, TMP, enter_namespaces, finish
from bugs.harness.cluster import behind_link
from bugs.harness.commands import harm, summary
from bugs.harness.runs import STAND


def serve_names(server):
    """Every name has the address 198.18.0.1, and no other."""
    while True:
        query, asker = server.recvfrom(512)
        question = query[12 : query.index(0, 12) + 5]
        wants_a = question[-4:-2] == b"\0\1"
        record = b"\xc0\x0c\0\1\0\1\0\0\1\0\0\4" + socket.inet_aton("198.18.0.1")
        head = query[:2] + b"\x85\x80\0\1\0" + bytes([wants_a]) + bytes(4)
        server.sendto(head + question + record * wants_a, asker)


def cut_for(seconds):
    rules = """add table ip cut
        add chain ip cut in { type filter hook input priority 0; }
        add chain ip cut out { type filter hook output priority 0; }
        add rule ip cut in ip saddr 198.18.0.2 drop
        add rule ip cut out ip daddr 198.18.0.2 drop"""
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    time.sleep(seconds)
    subprocess.run(["nft", "delete", "table", "ip", "cut"], check=True)


enter_namespaces()
back_end = "198.18.0.1" if CONTROL else "back-end.test"
(TMP / "resolv.conf").write_text("nameserver 198.18.0.1\n")
subprocess.run(["mount", "--bind", TMP / "resolv.conf", "/etc/resolv.conf"], check=True)
server = socket.socket(type=socket.SOCK_DGRAM)
server.bind(("0.0.0.0", 53))
threading.Thread(target=serve_names, args=(server,), daemon=True).start()
cluster = behind_link(1, "1gbit", back_end)
run = cluster.run(
    "run", "--receivers-per-host", 1, "--wait", 20, scenario="segments = 12\n" + STAND
)
run.on_air()
run.at(3)
cut_for(1.0)
verdict = run.result()
finish(BUG if harm(verdict) or verdict["absent"] else RIGHT, summary(verdict))
