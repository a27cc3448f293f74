"""`run` must end although the shell left it a child: here the `tee` that keeps its log."""

import os
import signal
import subprocess

from bugs.harness.case import BUG, PROGRAM, RIGHT, TMP, UNSURE, finish
from bugs.harness.processes import start
from bugs.harness.runs import STAND

(TMP / "s.toml").write_text("segments = 3\n" + STAND)
line = f"'{PROGRAM}' run s.toml --out run 2> >(tee run.log); exit $?"
shell = start(["bash", "-c", line], TMP / "out.log", start_new_session=True)
try:
    status = shell.wait(40)
except subprocess.TimeoutExpired:
    os.killpg(shell.pid, signal.SIGKILL)
    aired = "On air." in (TMP / "out.log").read_text()
    finish(BUG if aired else UNSURE, "a run of 3 s had not ended after 40 s, and gave no verdict")
finish(RIGHT if status == 0 else UNSURE, f"the run ended with status {status}")
