"""A chain must have the same headroom, whichever of its two states is called the bad one."""

from bugs.harness.case import CONTROL, conclude, need, write
from bugs.harness.claims import layercast


def headroom(chain):
    scenario = write(
        "s.toml",
        f"""
budget = 86
packet_bytes = 16
[video]
layer_packets = [60]
[[group]]
name = "a"
phones = 600
target_layer = 1
gilbert_elliott = {{ {chain} }}
""",
    )
    return layercast("plan", scenario)["groups"][0]["headroom"]["loss"]


USUAL = "p = 0.02, r = 0.3, loss_good = 0.01, loss_bad = 0.9"
SWAPPED = "p = 0.3, r = 0.02, loss_good = 0.9, loss_bad = 0.01"
usual, swapped = headroom(USUAL), headroom(USUAL if CONTROL else SWAPPED)
need(usual is not None, "the usual chain has no headroom")
conclude(
    swapped is not None and abs(swapped - usual) < 0.02,
    f"the headroom is a loss of {usual:.3f}, and {swapped} with the states' names swapped",
)
