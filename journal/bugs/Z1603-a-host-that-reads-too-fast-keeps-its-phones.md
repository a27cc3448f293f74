# Z1603: A host whose probe reads too fast keeps phones that it cannot play

Status: fixed
Found by: a model's [trial of five million phones](../measurements/trials-0.8.md#cheap-machines), at 8434dc21 with the fix of [Z1602](Z1602-the-last-guest-receiver-starves.md).

One rented host was timed to have room for 474,150 phones, where the median had 247,000, and was dealt 232,224. Its phones cost 18 µs at first, and 24 µs from segment 125 on.
That filled all its cores. It handed over next to none of its seats, and nearly all of the run's 779,897 misses were its own, in 82 segments. The median host was idle for a quarter of the time.

A host's speed is its timed room, scaled by a yardstick. Real lateness may not enter, since that depends on the phones' losses. So nothing corrects a reading that is too high.

## Cause

[Recorded readings](../decisions/trusting-a-reading.md) showed that the yardstick overrated some rented hosts by up to a quarter. And a host that was timed at twice the median was dealt all that it could play at the median.

## Fix

The yardstick is a cohort of made-up phones, whose times are smoothed. No machine is dealt more than a quarter above the median with its processor. No phone missed in the last run of five million.

## Test

`Dealer.WithStandInsNoMachineKeepsTheLuckOfItsTiming`, `Gauge.YardsticksThatScatterMoveItLittle` and `Yardstick.IsAlwaysTheSameWorkOfPhonesThatReallyDecode`. Only rented machines show how well the yardstick follows them.

## What remains

A host's own seats go by its whole reading, which can be a tenth too high for some seconds. That matters only near the crowd that `--survive 0` accepts.
