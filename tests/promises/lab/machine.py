"""Imitates a stall of the whole machine."""

import os
import subprocess
import time

from promises.faults import Fault
from promises.history import now
from promises.lab.node import children, is_stopped


def stall(fault: Fault) -> None:
    """Stops this process and all that it started. It logs nothing: the witness must find out."""
    time.sleep(max(0.0, fault.start - now()))
    family = [os.getpid()]
    for pid in family:
        family += children(pid)
    running = [str(pid) for pid in family if not is_stopped(pid)]
    script = f'kill -STOP "$@"; sleep {fault.end - fault.start:.3f}; kill -CONT "$@"'
    subprocess.run(["sh", "-c", script, "sh", *running])
