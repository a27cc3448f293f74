"""A group must reach 99% of the segments that it was present for, although a peak is shed."""

from bugs.harness.case import Unsure, write
from bugs.harness.claims import judge, layercast

write(
    "sizes.csv",
    "layer1,layer2\n" + "".join(f"160,{3200 if row == 20 else 320}\n" for row in range(250)),
)
scenario = write(
    "s.toml",
    """
budget = 100
packet_bytes = 16
segment_ms = 200
[video]
sizes = "sizes.csv"
[[group]]
name = "stand"
phones = 200
target_layer = 2
loss = 0.05
"""
    + "".join(
        f'[[fault]]\nat_s = 10\naction = "kill"\nnode = "host-{host}"\nfor_s = 34\n'
        for host in (1, 2)
    ),
)


def check():
    verdict = layercast("run", scenario)
    if "verdict" not in verdict:
        return False, f"refused, with min_budget {verdict['min_budget']}"
    group = verdict["groups"][0]
    causes = group["miss_causes"]
    if verdict["verdict"] != "kept" and set(causes) != {"not_sent"}:
        raise Unsure(f"{verdict['verdict']}, with misses by {causes}")
    return (
        verdict["verdict"] != "kept",
        f"{verdict['verdict']}: {group['share']:.2%} of the outcomes present, misses {causes}",
    )


judge(check)
