"""Unless `fit` warns, its model must ask for about as much budget as the replay, or more."""

import random

from bugs.harness.case import need, write
from bugs.harness.tables import ask, fit, record, sum_up

HEAD = """budget = 3000
packet_bytes = 64
segments = 300
[video]
layer_packets = [{}]
[[group]]
name = "stand"
phones = 1000
target_layer = 1
"""
for seed, loss, packets in (1, 0.3, 4), (2, 0.3, 2), (3, 0.3, 4), (4, 0.125, 8):
    draw = random.Random(seed)
    file = write("walk.txt", (int(draw.random() < loss) for _ in range(20_000)))
    found = fit(file, "1-is-lost")
    need(not found["warnings"], "fit warns")
    lines = f"loss = {found['loss']}\nburst_ms = {found['burst_ms']}\n"
    model = write("model.toml", HEAD.format(packets) + lines)
    replay = write("replay.toml", HEAD.format(packets) + found["replay_line"])
    budget, needed = (ask("plan", one)["min_budget"] for one in (model, replay))
    trace = found["replay_line"].split("=", 1)[1]
    tried = ask(
        "plan", model, f"--set=budget={budget}", "--freeze", f"--set=group.stand.trace={trace}"
    )
    worst = tried["with_bursts"]["groups"][0]["worst_success"]
    record(
        f"{loss} lost, {packets} packets",
        budget >= 0.9 * needed,
        f"the model asks {budget} and the replay {needed}; its worst phone gets {worst:.4f}",
    )
sum_up()
