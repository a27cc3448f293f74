"""Towers and hosts lose power for 0.5 s. Whether the operator still lives must make no difference.
"""

import sys

from bugs.harness.case import UNSURE
from bugs.harness.schedule import each, rehearse

blip = (each("tower", 1, 2) + each("host", 1, 3), "power", 5, 5.5)


def decoded_later(faults):
    report, found = rehearse(faults, 3, 16)
    decoded = sum(row.segment >= 10 and row.layer > 0 for row in found)
    return decoded, f"{report['verdict']}, {report['unreported']} unreported"


control, verdict = decoded_later([blip])
print("With the operator:", verdict)
if not control:
    sys.exit(UNSURE)
decoded, verdict = decoded_later([blip, (["operator"], "kill", 2, 2)])
print("Without it:", verdict)
print(f"{decoded} outcomes of segments 10 to 15 have a layer, against {control} with the operator")
sys.exit(decoded < control / 2)
