"""One store member is dead, and another restarts on its own sound disk. Two of three run, so plans
must go on.
"""

import sys

from bugs.harness.schedule import rehearse

report, found = rehearse([(["store-1"], "kill", 2, 24), (["store-2"], "kill", 6, 6.2)], 3, 28)
silent = {row.segment for row in found if row.cause == "off_air"}
print("The verdict:", report["verdict"])
print(f"{len(silent)} segments were off air while two members ran")
sys.exit(len(silent) > 0)
