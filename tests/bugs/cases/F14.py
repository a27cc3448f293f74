"""A cluster.toml with a very deep key must be refused, as a scenario with one is."""

import subprocess

from bugs.harness.case import PROGRAM, write
from bugs.harness.tables import record, sum_up

write("cluster/cluster.toml", "format = 1\n" + "a." * 200_000 + "a = 1\n")
status = subprocess.run(
    [PROGRAM, "node", "cluster", "host-1", "--data", "data"], capture_output=True, timeout=60
).returncode
record("a key with 200,000 dots", status == 2, f"status {status}")
sum_up()
