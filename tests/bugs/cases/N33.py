"""`risk` must allow for bad seats in a wide range, where a phone gets all segments or none."""

from bugs.harness.case import CONTROL, conclude, need, write
from bugs.harness.claims import at_least, layercast

SOURCES, PHONES, SEGMENTS, PROMISE, SEATS = 300, 100, 30, 0.7, 300
BEST, WORST = (0.6, 0.65) if CONTROL else (0, 0.9)
scenario = write(
    "s.toml",
    f"""
budget = 2000
packet_bytes = 16
segments = {SEGMENTS}
promise = {PROMISE}
protect = "group"
[video]
layer_packets = [{SOURCES}]
[coding]
scheme = "systematic"
[[group]]
name = "a"
phones = {PHONES}
target_layer = 1
loss = [{BEST}, {WORST}]
""",
)
budget = layercast("plan", scenario)["min_budget"]
plan = layercast("plan", scenario, f"budget={budget}")
need(plan["feasible"], "min_budget is refused")

# The law of one phone's misses, if any SOURCES packets decode. That errs towards a lower risk.
one = [0] * (SEGMENTS + 1)
for seat in range(SEATS):
    loss = BEST + (WORST - BEST) * (seat + 0.5) / SEATS
    fails = min(at_least(budget - SOURCES + 1, budget, loss), 1)
    tails = [at_least(misses, SEGMENTS, fails) for misses in range(SEGMENTS + 1)] + [0]
    one = [chance + (tails[at] - tails[at + 1]) / SEATS for at, chance in enumerate(one)]
total = [1] + [0] * round(PHONES * SEGMENTS * (1 - PROMISE))
for _ in range(PHONES):
    total = [
        sum(chance * total[at - misses] for misses, chance in enumerate(one[: at + 1]))
        for at in range(len(total))
    ]
risk = 1 - sum(total)
conclude(
    risk < max(3 * plan["risk"], 1e-4),
    f"at {budget} slots the risk is given as {plan['risk']:.2g}, and is {risk:.2g}",
)
