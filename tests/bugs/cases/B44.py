"""`protect = "group"` must never need more slots than the default. A trace, and sizes that vary."""

import random

from bugs.harness.case import conclude, write
from bugs.harness.claims import layercast, write_trace

draw = random.Random(47)
write_trace("walk.txt", [packet % 333 < 66 or draw.random() < 0.003 for packet in range(2000)])
rows = [f"{draw.randint(300, 1500)},{draw.randint(300, 1500)}" for _ in range(40)]
write("sizes.csv", ["layer1,layer2", *rows])
scenario = write(
    "s.toml",
    """budget = 600
packet_bytes = 16
[video]
sizes = "sizes.csv"
[[group]]
name = "a"
phones = 60
target_layer = 2
trace = { file = "walk.txt", format = "1-is-lost", interval_ms = 10 }
""",
)
default = layercast("plan", scenario)["min_budget"]
group = layercast("plan", scenario, "protect=group", f"budget={default}")
conclude(
    group["feasible"],
    f"the default needs {default} slots, and protect = group {group['min_budget']}",
)
