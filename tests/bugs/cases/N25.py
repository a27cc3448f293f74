"""A headroom of loss is where the share falls to the promise, and not where the model ends."""

from bugs.harness.case import CONTROL, conclude, write
from bugs.harness.claims import layercast

scenario = write(
    "s.toml",
    f"""
budget = {40 if CONTROL else 100}
packet_bytes = 16
[video]
layer_packets = [20]
[[group]]
name = "a"
phones = 1000
target_layer = 1
gilbert_elliott = {{ p = 0.02, r = 0.7, loss_good = 0, loss_bad = 0.5 }}
""".replace(
        "loss_bad = 0.5", "loss_bad = 1" if CONTROL else "loss_bad = 0.5"
    ),
)
loss = layercast("plan", scenario)["groups"][0]["headroom"]["loss"]
if loss is None:
    conclude(True, "no headroom is given")
chance = min(0.7 * loss / ((1 if CONTROL else 0.5) - loss), 1)
change = f"group.a.gilbert_elliott.p={chance}"
share = layercast("simulate", scenario, "--freeze", change)["groups"][0]["share"]
conclude(share < 0.998, f"at its headroom of {loss:.1%} loss, the group has {share:.2%}")
