"""A plan gives up no video and no time for nothing."""

import math
import resource

from cases.harness.case import CONTROL, conclude, write
from cases.harness.commands import call, new_directory, rows, simulate
from cases.marks import case


@case("T810")
def test_a_planned_event_costs_no_bitrate_long_before_it():
    """With --control, it is not planned."""
    calm = """
carrier = { standard = "lte-broadcast", mhz = 10, mcs = [4, 9, 14, 20] }
video.layer_kbps = [300, 1000, 2000]
[[group]]
name = "stands"
phones = 2000
target_layer = 1
sinr_db = [12, 28]
fading = { doppler_hz = 2 }
"""
    event = f"""
[[event]]
at_s = 25
for_s = 3
group = "*"
loss = 0.5
planned = {"false" if CONTROL else "true"}
"""

    def early_kbps(scenario):
        run = new_directory()
        simulate(write("s.toml", scenario), out=run)
        rates = [(0, 300, 1000, 2000)[row.layer] for row in rows(run) if row.segment < 20]
        return round(sum(rates) / len(rates))

    without, with_event = early_kbps(calm), early_kbps(calm + event)
    conclude(with_event >= 0.97 * without, f"{with_event} kbit/s, and {without} with no event")


@case("T718")
def test_slightly_more_outages_take_no_far_longer_planning():
    """At 0.3% of the time, they take over half of what `plan_for` allows. With --control, 0.2%."""

    def plan(loss, **options):
        scenario = f"""
budget = 300
shared_fades = {{ loss = {loss}, burst_ms = 30000 }}
video.layer_kbps = [100, 200, 300, 400]
group = [{{ name = "a", phones = 1000, target_layer = 4, loss = [0.01, 0.1], burst_ms = 20 }}]
"""
        return call("plan", write("s.toml", scenario), **options).returncode

    plan(0.001)
    limit_s = math.ceil(20 * sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]))
    limit = resource.RLIMIT_CPU, (limit_s, limit_s)
    status = plan(0.002 if CONTROL else 0.003, preexec_fn=lambda: resource.setrlimit(*limit))
    conclude(status in (0, 3), f"status {status} within {limit_s} s, 20 times the CPU time at 0.1%")
