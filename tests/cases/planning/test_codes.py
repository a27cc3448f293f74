"""Layers get the shuffled code wherever the budget has room for it."""

from cases.harness.case import EXAMPLES, conclude
from cases.harness.claims import layercast
from cases.marks import case


@case("S324")
def test_a_large_block_is_shuffled_though_its_promises_are_at_their_limit():
    """Three percent above the smallest budget, no layer may stay dense."""
    changes = "video.layer_kbps=[3000,10000,20000,60000]", "budget=14000", "segments=4"
    plan = layercast("plan", EXAMPLES / "kestrel-arena.toml", *changes, "--phones=500")
    weights = [layer["weight"] for layer in plan["layers"]]
    conclude(all(weights), f"the layers' XOR rows have weights of {weights}")
