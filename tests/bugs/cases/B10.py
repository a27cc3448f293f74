"""A run whose log loses its reader after the first line must still reach its verdict."""

import subprocess

from bugs.harness.case import CONTROL, PROGRAM, conclude
from bugs.harness.cluster import TWO_GROUPS

reader = "cat" if CONTROL else "head -1"
line = f'"$0" run "$1" --out run --json 2> >({reader} > /dev/null)'
done = subprocess.run(["bash", "-c", line, PROGRAM, TWO_GROUPS], capture_output=True, timeout=50)
conclude(done.returncode == 0, f"status {done.returncode}, and {len(done.stdout)} bytes of verdict")
