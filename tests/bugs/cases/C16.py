"""A fast stream, and hosts 40 ms away. A cut of 1.2 s, or a restart, must leave no present phone
without slots.

The bug turns on the bytes of the stream in a round trip. A machine of few cores cannot carry the
fast stream, so there it is slower by a third, and the hosts are half as far away again.
"""

import os

from bugs.harness.case import BUG, RIGHT, UNSURE, finish, write
from bugs.harness.schedule import rehearse

FARTHER = 1 if len(os.sched_getaffinity(0)) >= 6 else 1.5
SCENARIO = """
packet_bytes = {}
budget = 800
spread_ms = 0
[video]
layer_packets = [48, 48, 48, 48, 48, 48, 48, 48, 48, 48, 48, 48, 48, 48, 48, 48]
[coding]
scheme = "systematic"
packets = 50
[[group]]
name = "stand"
phones = 4
target_layer = 16
loss = 0.0001
"""


def lacking(packet_bytes):
    """The segments in which the present phones of each host lacked slots."""
    _, found = rehearse(
        [(["host-1"], "cut", 2.9, 4.1), (["host-1"], "kill", 9.0, 9.2)],
        2,
        15,
        network={"delay_ms": 40 * FARTHER, "only_for_hosts": True},
        scenario=write(f"{packet_bytes}.toml", SCENARIO.format(packet_bytes)),
        receivers=1,
        options=["--best-effort"],
    )
    dry = [row for row in found if not row.absent and row.cause in ("feed", "off_air", "in_doubt")]
    return [sorted({row.segment for row in dry if row.phone % 2 == host}) for host in (0, 1)]


fast, slow = lacking(int(16000 / FARTHER)), lacking(1000)
finish(
    UNSURE if any(slow) or fast[1] else BUG if fast[0] else RIGHT,
    (
        f"segments in which host-1 and host-2 were present and lacked slots: {slow} at 0.8 MB/s,"
        f" {fast} at {13 / FARTHER:.0f} MB/s"
    ),
)
