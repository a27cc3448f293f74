"""A receiver is frozen for 4 s with no stop signal, as by a debugger. Its phones must be absent."""

import ctypes
import os
import time

from bugs.harness.case import conclude, need
from bugs.harness.commands import harm
from bugs.harness.processes import children
from bugs.harness.runs import STAND, Run

SEIZE, INTERRUPT, DETACH, ANY_CHILD = 0x4206, 0x4207, 17, 0x40000000
ptrace = ctypes.CDLL(None).ptrace

run = Run("run", "segments = 10\n" + STAND, "--hosts=2", "--receivers-per-host=1").on_air()
run.at(2)
[receiver] = children(run.pid_of("host-1"))
need(ptrace(SEIZE, receiver, None, None) == 0, "this process may not trace its own descendants")
ptrace(INTERRUPT, receiver, None, None)
os.waitpid(receiver, ANY_CHILD)
time.sleep(4)
ptrace(DETACH, receiver, None, None)
verdict = run.result()
conclude(not harm(verdict), f"{verdict['verdict']}: {harm(verdict)}, absent {verdict['absences']}")
