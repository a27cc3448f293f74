"""With XOR rows on a trace, at least the mean phone must keep the worst phone's bound."""

from bugs.harness.case import write
from bugs.harness.claims import judge, layercast, write_trace

write_trace("walk.txt", (packet % 500 < 30 or packet == 12345 for packet in range(30000)))
write("sizes.csv", "layer1,layer2\n1600,800\n" + "800,800\n" * 9)
scenario = write(
    "s.toml",
    """
budget = 200
packet_bytes = 16
shed_peaks = true
segments = 300
[video]
sizes = "sizes.csv"
[[group]]
name = "a"
phones = 1000
target_layer = 1
trace = { file = "walk.txt", format = "1-is-lost", interval_ms = 20 }
""",
)


def check():
    smallest = layercast("plan", scenario)["min_budget"]
    found = [(0, "no budget is accepted")]
    for budget in range(smallest, smallest + 8) if smallest else ():
        plan = layercast("plan", scenario, f"budget={budget}")
        if not plan["feasible"]:
            continue
        group = layercast("simulate", scenario, f"budget={budget}")["groups"][0]
        most = (1 - plan["groups"][0]["worst_success"]) * group["present"]
        missed = group["present"] - group["reached"]
        found.append(
            (
                (missed + 1) / (2 * most + 30),
                f"budget {budget}: the bound allows {most:.0f} misses, and there are {missed}",
            )
        )
    excess, text = max(found)
    return excess > 1, text


judge(check)
