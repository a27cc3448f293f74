"""With many layers that vary apart, `min_budget` must be about what the neediest segment needs,
for one group and for many."""

from bugs.harness.case import conclude, write
from bugs.harness.claims import layercast

STREAM = """
budget = 2000
segments = 1000
packet_bytes = 16
[video]
layer_packets = [40, 40, 40, 40, 40, 40, 40, 40]
variation = 0.4
"""


def needs(groups):
    """The slots of the run, and of its neediest segment alone, for these targets and losses."""
    crowd = "".join(
        f'[[group]]\nname = "g{index}"\nphones = 1000\ntarget_layer = {target}\nloss = {loss:.3f}\n'
        for index, (target, loss) in enumerate(groups)
    )
    scenario = write("s.toml", STREAM + crowd)
    plan = layercast("plan", scenario)
    packets = [layer["source_packets"] for layer in plan["layers"]]
    alone = layercast("plan", scenario, "video.variation=0", f"video.layer_packets={packets}")
    return plan["min_budget"], alone["min_budget"]


found = [needs([(8, 0.1)]), needs([(1 + index % 8, 0.02 + 0.003 * index) for index in range(60)])]
conclude(
    all(run <= 1.003 * alone + 1 for run, alone in found),
    f"the slots of the run and of its neediest segment, for 1 group and for 60: {found}",
)
