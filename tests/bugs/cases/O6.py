"""A fetch must copy all that the collectors hold, also over a link of 2 Mbit/s.

With --control, the link has 50 Mbit/s.
"""

import contextlib
import shutil
import socket
import threading
import time

from bugs.harness.case import CONTROL, TMP, conclude, need
from bugs.harness.cluster import COLLECTORS, FORTY_PHONES, small_cluster

BYTES_A_SECOND = (50e6 if CONTROL else 2e6) / 8
# Cheap to decode, with outcomes that vary: 2.5 MB of reports.
SCENARIO = """budget = 8
packet_bytes = 16
segment_ms = 100
segments = 300
video.layer_packets = [1, 1, 1]
coding.packets = [1, 1, 1]
group = [{ name = "all", phones = 40000, target_layer = 0, loss = 0.3 }]
"""
line, carried = threading.Lock(), [0]


def carry(source, sink, slow):
    with contextlib.suppress(OSError):
        while piece := source.recv(4096):
            if slow:
                with line:
                    time.sleep(len(piece) / BYTES_A_SECOND)
                    carried[0] += len(piece)
            sink.sendall(piece)
    for end in (source, sink):
        with contextlib.suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)


def serve(listener, target):
    while True:
        near = listener.accept()[0]
        far = socket.create_connection(target)
        for way in ((near, far, False), (far, near, True)):
            threading.Thread(target=carry, args=way, daemon=True).start()


def trial(cluster):
    (TMP / "crowd.toml").write_text(SCENARIO)
    cluster.start().serving()
    run = cluster.run("match", "--force", scenario=TMP / "crowd.toml").finish(80)
    need(run.json.get("unreported") == 0, f"the run was {run.verdict}")

    # The operator's copy of the layout leads to the collectors through one slow line.
    cluster.path = shutil.copytree(cluster.path, TMP / "afar")
    layout = (cluster.path / "cluster.toml").read_text()
    for name in COLLECTORS:
        port = cluster.places[name].port
        listener = socket.create_server((cluster.places["host-1"].address, port + 1000))
        threading.Thread(
            target=serve, args=(listener, (cluster.places["host-1"].address, port)), daemon=True
        ).start()
        layout = layout.replace(f"port = {port} ", f"port = {port + 1000} ")
    (cluster.path / "cluster.toml").write_text(layout)

    began = time.monotonic()
    fetched = cluster.fetch("again")
    lacking = fetched.json.get("unreported")
    need(lacking is not None, fetched.said)
    print(fetched.said.splitlines()[-1])
    size = (TMP / "match" / "outcomes.db").stat().st_size
    return (
        lacking == 0,
        (
            f"after {time.monotonic() - began:.0f} s and {carried[0] / 1e6:.1f} MB, for a file of"
            f" {size / 1e6:.1f} MB: {fetched.verdict}, with {lacking} of 12000000 outcomes"
            " unreported"
        ),
    )


conclude(*trial(small_cluster(2, FORTY_PHONES)))
