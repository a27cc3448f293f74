"""On a trace with no period, every budget above min_budget must be accepted."""

import random

from bugs.harness.case import conclude, need, write
from bugs.harness.tables import ask

draw, is_lost, flags = random.Random(17), 0, []
for _ in range(20_000):
    is_lost = int(draw.random() > 0.12) if is_lost else int(draw.random() < 0.02)
    flags.append(is_lost)
flags[:3] = flags[-3:] = [0] * 3
write("walk.txt", flags)
scenario = write(
    "s.toml",
    """budget = 3000
packet_bytes = 64
segments = 300
spread_ms = 0
[video]
layer_packets = [8]
[coding]
scheme = "systematic"
[[group]]
name = "stand"
phones = 1000
target_layer = 1
trace = { file = "walk.txt", format = "1-is-lost", interval_ms = 20 }
""",
)
least = ask("plan", scenario)["min_budget"]
need(least and ask("plan", scenario, f"--set=budget={least}")["status"] == 0, "no smallest budget")
refused = []
for budget in least + 1, least * 3 // 2 + 2, 2 * least + 2, 3 * least + 13:
    plan = ask("plan", scenario, f"--set=budget={budget}")
    worst = plan["groups"][0]["worst_success"]
    print(f"{budget}: status {plan['status']}, min_budget {plan['min_budget']}, worst {worst:.8f}")
    if plan["status"] != 0:
        refused.append(budget)
conclude(not refused, f"min_budget is {least}, and these are refused: {refused}")
