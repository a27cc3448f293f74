"""All machines but the towers lose power for 3 s. The towers send every slot, so dead phones are no
misses.
"""

import sys

from bugs.harness.schedule import each, rehearse

struck = each("host", 1, 3) + each("store", 1, 3) + each("collector", 1, 3)
report, found = rehearse([(struck, "power", 5, 8)], 3, 20, ["plan_ahead=10"])
blamed = sum(not row.absent and row.cause in ("off_air", "feed") for row in found)
print("The verdict:", report["verdict"], report["reasons"])
print(f"{blamed} outcomes of dead hosts count as present misses")
sys.exit(report["verdict"] == "broken")
