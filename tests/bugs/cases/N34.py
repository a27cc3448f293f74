"""A headroom of loss must be null where the share never falls: a mode's trace replaces the loss."""

import random

from bugs.harness.case import CONTROL, conclude, write
from bugs.harness.claims import layercast, write_trace

coins = random.Random(1)
write_trace("fast.txt", [coins.random() < 0.15 for _ in range(50000)])
TRACE = 'mode_trace = { fast = { file = "fast.txt", format = "1-is-lost", interval_ms = 10 } }'
scenario = write(
    "s.toml",
    f"""
budget = 45
[video]
layer_kbps = [5]
[[mode]]
name = "robust"
packet_bytes = 12
[[mode]]
name = "fast"
packet_bytes = 24
[[group]]
name = "a"
phones = 1000
target_layer = 1
loss = 0.05
{"mode_loss = { fast = 0.1 }" if CONTROL else TRACE}
""",
)
loss = layercast("plan", scenario)["groups"][0]["headroom"]["loss"]
if loss is None:
    conclude(True, "no headroom of loss is given")
share = layercast("simulate", scenario, "--freeze", f"group.a.loss={loss}")["groups"][0]["share"]
conclude(share < 0.995, f"the headroom is a loss of {loss:.3f}, and the share there {share:.2%}")
