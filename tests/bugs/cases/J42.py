"""With shed_peaks, the worst phone's bound must hold where sizes keep in step with its phase."""

from bugs.harness.case import CONTROL, conclude, write
from bugs.harness.claims import at_least, layercast

# A step lasts two segments, so segments lie within one step and across two by turns. Across two, a
# large segment fails more often and a small one less. Some phones have every large one across two.
ROWS = [320, 320, 16, 16] if CONTROL else [320, 16]
write("sizes.csv", ["layer1", *map(str, ROWS)])
scenario = write(
    "s.toml",
    """
budget = 24
packet_bytes = 16
segments = 12000
spread_ms = 0
shed_peaks = true
promise = 0.9
plan_for = 0.9
[video]
sizes = "sizes.csv"
[[group]]
name = "a"
phones = 16
target_layer = 1
gilbert_elliott = { p = 0.05, r = 0.95, step_ms = 2000 }
""",
)
bound = layercast("plan", scenario)["groups"][0]["worst_success"]
worst = layercast("simulate", scenario)["groups"][0]["worst_phone"]
conclude(
    16 * at_least(worst["present"] - worst["reached"], worst["present"], 1 - bound) > 1e-6,
    f"The bound is {bound:.2%}, and one gets {worst['reached']} of {worst['present']}",
)
