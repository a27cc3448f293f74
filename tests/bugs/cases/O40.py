"""Under `ulimit -f`, a command must name the limit and exit with status 4.

With --control, there is no limit.
"""

import resource

from bugs.harness.case import CONTROL, TMP, conclude
from bugs.harness.cluster import FORTY_PHONES
from bugs.harness.commands import call


def limit():
    if not CONTROL:
        resource.setrlimit(resource.RLIMIT_FSIZE, (20_000, 20_000))


ends = [
    call(command, FORTY_PHONES, "--segments=1", "--out", TMP / command, preexec_fn=limit).returncode
    for command in ("simulate", "run")
]
conclude(ends == [0 if CONTROL else 4] * 2, f"simulate and run end with {ends}")
