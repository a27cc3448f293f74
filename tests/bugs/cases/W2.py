"""simulate must end soon after it has its verdict: within 25 times the CPU time of plan, or 120 s.
"""

from bugs.harness.case import BUG, RIGHT, UNSURE, finish, write
from bugs.harness.commands import new_directory, timed

VENUE = """
budget = 1000
segments = 120
segment_ms = 2000
deadline_ms = 2000
packet_bytes = 1316
air = { period_ms = 40, on_ms = 24 }
shared_fades = { loss = 0.002, burst_ms = 120 }
[video]
layer_kbps = [150, 500, 1000, 2000]
[[group]]
name = "stands"
phones = 120
target_layer = 4
loss = [0.01, 0.08]
burst_ms = 30
[[group]]
name = "boxes"
phones = 50
target_layer = 3
gilbert_elliott = { p = 0.02, r = 0.25, loss_good = 0.01, loss_bad = 0.8, step_ms = 10 }
[[group]]
name = "tunnel"
phones = 30
target_layer = 1
loss = [0.2, 0.6]
burst_ms = 120
coverage = 0.8
"""
EVENTS = """
[[event]]
at_s = 100
for_s = 40
group = ["stands", "tunnel"]
loss = 0.45
burst_ms = 300
[[event]]
at_s = 121.3
for_s = 50
group = "*"
shared_fades = { loss = 0.2, burst_ms = 600 }
"""
venue = write("venue.toml", VENUE + EVENTS)
planned, plan_s = timed("plan", venue)
assert planned.returncode == 0
limit = round(min(25 * plan_s, 120))
control, control_s = timed(
    "simulate", write("calm.toml", VENUE), "--out", new_directory(), cpu_s=limit
)
print(f"plan takes {plan_s:.1f} s; the control, simulate without the events, {control_s:.1f} s")
if control.returncode not in (0, 1):
    finish(UNSURE, "the control did not end")
out = new_directory()
done, took = timed("simulate", venue, "--out", out, cpu_s=limit)
if done.returncode in (0, 1):
    finish(RIGHT, f"simulate ended after {took:.0f} s of CPU")
if not (out / "log.json").exists():
    finish(UNSURE, "the phones had not all been played")
finish(
    BUG,
    (
        f"all phones were played, but after {took:.0f} s of CPU ({took / plan_s:.0f} times plan's)"
        f" simulate had not ended, and had printed {len(done.stdout)} bytes"
    ),
)
