"""B103, in a container that forbids `pidfd_getfd`. No fault, but 18% of the packets between all
nodes are lost. The run must stay on air.

With --control, the call is allowed.
"""

import ctypes
import errno
import struct

from bugs.harness.case import CONTROL, TMP, conclude, need
from bugs.harness.cluster import FOUR_PHONES
from bugs.harness.lab import LabCluster
from promises.lab.conditions import Conditions

PIDFD_GETFD = 438


def forbid(call):
    """A seccomp filter, for this thread and all that it starts."""
    steps = (
        (0x20, 0, 0, 0),
        (0x15, 0, 1, call),
        (6, 0, 0, 0x50000 | errno.EPERM),
        (6, 0, 0, 0x7FFF0000),
    )
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    program = struct.pack("HP", len(steps), ctypes.addressof(code))
    prctl = ctypes.CDLL(None).prctl
    need(prctl(38, 1, 0, 0, 0) == 0 and prctl(22, 2, program, 0, 0) == 0, "no seccomp")


if not CONTROL:
    forbid(PIDFD_GETFD)
cluster = LabCluster(1).start()
settings = "--segments=160", "--set=segment_ms=250", "--set=plan_ahead=12"
run = cluster.air("run", *settings, scenario=FOUR_PHONES)
Conditions(loss=0.18).impose(TMP, "")
verdict = run.result()
conclude(not verdict["causes"].get("off_air"), f"{verdict['verdict']}: {verdict['causes']}")
