"""At peak_budget, each segment must keep plan_for by itself."""

import collections
import shutil
import subprocess

from bugs.harness.case import DATA, PROGRAM, TMP, write
from bugs.harness.claims import at_least, judge, layercast

shutil.copy(DATA / "N10-sizes.csv", TMP / "sizes.csv")
scenario = write(
    "s.toml",
    """
budget = 1000
packet_bytes = 16
[video]
sizes = "sizes.csv"
[[group]]
name = "g0"
phones = 3000
target_layer = 1
loss = 0.43
burst_packets = 2
[[group]]
name = "g1"
phones = 3000
target_layer = 1
loss = 0.09
""",
)


def check():
    budget = layercast("plan", scenario)["peak_budget"]
    if budget is None:
        return False, "no peak_budget is given"
    out = str(TMP / "run")
    subprocess.run(
        [PROGRAM, "simulate", scenario, "--set", f"budget={budget}", "--out", out],
        capture_output=True,
        timeout=150,
    )
    rows = subprocess.run(
        [PROGRAM, "export", out], capture_output=True, text=True, check=True
    ).stdout
    misses = collections.Counter(row.split(",")[0] for row in rows.splitlines() if ",g0,0," in row)
    over = [count for count in misses.values() if at_least(count, 3000, 0.005) < 1e-6]
    return (
        bool(over),
        (
            f"peak_budget {budget}: {len(over)} of 200 segments fail plainly over 0.5%, "
            f"the worst {max(misses.values(), default=0) / 3000:.2%}"
        ),
    )


judge(check)
