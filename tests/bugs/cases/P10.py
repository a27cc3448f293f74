"""No fault at all, but every packet between nodes takes 90 ms. The run must stay on air, or be
refused.
"""

import sys

from bugs.harness.schedule import rehearse

report, found = rehearse([], 3, 40, network={"delay_ms": 90}, may_refuse=True)
silent = {row.segment for row in found if row.cause == "off_air"}
print("The verdict:", report["verdict"])
print(f"{len(silent)} of 40 segments were off air")
sys.exit(len(silent) > 0)
