"""On a trace, a refusal must not show a plan that keeps the promise."""

import random

from bugs.harness.case import need, write
from bugs.harness.tables import ask, record, sum_up

draw, flags = random.Random(42), []
count = draw.choice([20000, 40000])
draw.choice(range(7))
burst, gap = draw.choice([2, 5, 12]), draw.choice([40, 150, 600])
while len(flags) < count:
    flags += [int(draw.random() < 0.01) for _ in range(int(draw.expovariate(1 / gap)) + 1)]
    flags += [1] * (int(draw.expovariate(1 / burst)) + 1)
write("walk.txt", flags[:count])
scenario = write(
    "s.toml",
    """budget = 3000
packet_bytes = 64
segments = 300
air = { period_ms = 1000, on_ms = 200 }
[video]
layer_packets = [2]
[coding]
scheme = "systematic"
[[group]]
name = "stand"
phones = 1000
target_layer = 1
trace = { file = "walk.txt", format = "1-is-lost", interval_ms = 20 }
""",
)
need(ask("plan", scenario)["status"] == 0, "a large budget is refused")
for keys in ["budget=8"], ["budget=20"], ["budget=8", "spread_ms=150"]:
    plan = ask("plan", scenario, *(f"--set={key}" for key in keys))
    group = plan["groups"][0]
    is_proven = group["worst_success"] >= 0.995 and group["worst_success_is"] != "sampled"
    record(
        " ".join(keys),
        plan["feasible"] == is_proven,
        f"feasible {plan['feasible']}, min_budget {plan['min_budget']}, "
        f"worst phone {group['worst_success']:.4f} {group['worst_success_is']}",
    )
sum_up()
