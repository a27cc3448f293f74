# Q705: A packet that is up to 500 ms late counts as heard, so a plan fails on the Wi-Fi that was probed

Status: fixed
Found by: an independent tester, a model.

Also known as KB5 and KC8.

## How it showed

A relay held packets until a beacon every 204.8 ms, as an access point does, and had an outage of 200 ms every 2 s. A plan from its record promised 99.98%.
Through the same relay, 22 to 38 of 45 segments played.

## Cause

A trace knew only heard and lost, and the line between them was a constant of 500 ms, written once for records and once for tables.
The planner then spread each block to 50 ms before the deadline, so its last 150 ms came too late.

## Fix

Records, captures and tables keep each packet's delay, in steps of 10 ms above the quickest packets nearby. One function, `fate_after`, does that for all three.
When a scenario is loaded, it allows for one delay, `held_ms`. The longest spread gives way to it, and a packet that came later counts as lost.
So every packet that a plan counts on is in time, wherever in its block it falls. The planner and the phones still see only heard and lost.

With a spread that the user set, the delay is what that leaves. Otherwise each delay that the traces have is tried, and the one is taken whose hardest blocks seem to need
fewest slots. That estimate only picks among choices that are all safe. One packet that is 450 ms late is then lost, and a beacon shortens the spread.

`fit` makes the same choice, and prints `held_ms` with its model. That key is new: without it, the pasted model would have had the same fault.

## What was weighed and not built

| Option | Against |
|---|---|
| Count as lost what is later than the margin of 50 ms | It loses three quarters of the packets of that access point |
| Shorten the spread by the longest delay | One slow packet halves the spread of every group |
| Judge each packet by its own place in its block | It is exact, but the planner's sweep over a trace's offsets counts runs of losses that do not depend on the block |
| Lose the end of each block, as a periodic outage in the trace | Its phase against the true fades is fixed, so it is no bound |

## Cost

That walk's spread is 740 ms in place of 950. Where the deadline is shorter than the delay, the plan is larger than it need be: a packet that was held too long counts as lost even early in its block.
Over 500 ms a packet is lost under any deadline, as before, since a capture cannot tell that from a clock that was set.
A sender that stalls and catches up looks like a delay too. A table with one clock shows only delays that come at once, so a slowly growing queue still passes there.

## Test

In `tests/cli/test_probe.py`: `test_every_packet_that_a_plan_counts_on_comes_before_the_deadline`, `test_the_model_of_fit_has_the_delay_too` and
`test_one_slow_packet_does_not_shorten_the_spread`. `ATrueChannel` requires the delays of records and captures back.
