"""A plan gives up no video and no time for nothing."""

import math
import resource

from cases.harness.case import CONTROL, conclude, write
from cases.harness.claims import layercast
from cases.harness.commands import call, new_directory, rows, simulate
from cases.harness.tables import record, sum_up
from cases.marks import case


def keep_the_bitrate_long_before_an_event(span):
    """With --control, it is not planned."""
    calm = f"""
carrier = {{ standard = "lte-broadcast", mhz = 10, mcs = [4, 9, 14, 20]{span} }}
video.layer_kbps = [300, 1000, 2000]
[[group]]
name = "stands"
phones = 2000
target_layer = 1
sinr_db = [12, 28]
fading = {{ doppler_hz = 2 }}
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


@case("T810")
def test_a_planned_event_costs_no_bitrate_long_before_it():
    keep_the_bitrate_long_before_an_event(", packet_slots = 1")


@case("N701")
def test_nor_does_it_where_the_planner_chooses_the_span():
    keep_the_bitrate_long_before_an_event("")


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


@case("KA13")
def test_a_budget_is_accepted_if_another_order_of_its_slots_fits():
    """10 ms in every 50 are lost. Of 30 or 40 slots some phones hear only 20, so no order helps."""
    write("beat.txt", [int(at % 5 == 0) for at in range(4000)])
    scenario = """
budget = 36
packet_bytes = 16
spread_ms = 0
video.layer_packets = [11, 10]
[[group]]
name = "a"
phones = 200
target_layer = 2
trace = { file = "beat.txt", format = "1-is-lost", interval_ms = 10 }
"""
    file = write("s.toml", scenario)
    for budget in 30, 36, 37, 40:
        plan = layercast("plan", file, f"budget={budget}")
        record(f"{budget} slots", plan["feasible"] == (budget % 10 > 0), plan["feasible"])
        if plan["feasible"]:
            verdict = layercast("simulate", file, f"budget={budget}")["verdict"]
            record("its run", verdict == "kept", verdict)
    sum_up()
