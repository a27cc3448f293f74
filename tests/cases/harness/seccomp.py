"""A kernel that lacks something, for this thread and all that it starts."""

import ctypes
import struct

from cases.harness.case import need

LOAD, IF_EQUAL, RETURN = 0x20, 0x15, 6
FAIL, ALLOW = 0x50000, 0x7FFF0000


def forbid(call, error, third_argument=None):
    steps = [(RETURN, 0, 0, FAIL | error)]
    if third_argument is not None:
        steps = [(LOAD, 0, 0, 32), (IF_EQUAL, 0, 1, third_argument), *steps]
    steps = [(LOAD, 0, 0, 0), (IF_EQUAL, 0, len(steps), call), *steps, (RETURN, 0, 0, ALLOW)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    program = struct.pack("HP", len(steps), ctypes.addressof(code))
    prctl = ctypes.CDLL(None).prctl
    need(prctl(38, 1, 0, 0, 0) == 0 and prctl(22, 2, program, 0, 0) == 0, "no seccomp")
