"""With shed_peaks, your own packets are feasible if the mean over the run is kept."""

from bugs.harness.case import CONTROL, conclude, need, write
from bugs.harness.claims import layercast

write("sizes.csv", ["layer1", *(960 if segment == 500 else 320 for segment in range(1000))])
scenario = write(
    "s.toml",
    """
budget = 40
shed_peaks = true
packet_bytes = 16
[video]
sizes = "sizes.csv"
[[group]]
name = "a"
phones = 100
target_layer = 1
loss = 0.1
""",
)
plan = layercast("plan", scenario, *([] if CONTROL else ["coding.packets=[40]"]))
worst = plan["groups"][0]["worst_success"]
need(plan["layers"][0]["packets"] == 40 and worst > 0.998, "it is not the plan that was meant")
conclude(
    plan["feasible"],
    f"the worst phone has {worst:.2%} for 99.5%; feasible {plan['feasible']}; "
    f"would_fit {plan.get('would_fit')}",
)
