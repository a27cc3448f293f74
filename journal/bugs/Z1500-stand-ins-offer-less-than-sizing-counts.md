# Z1500: Stand-ins offer less room than sizing counts on

Status: fixed
Found by: `bench/crowd-trial --machines 10 --segments 25 --kill 12`, on 32 vCPUs.

`run` accepted a crowd if the survivors of a loss could play it at 95% of their timed speed. On air a host offered 95% of the lowest of its last eight readings, and the speed of a virtual core varies by a quarter.
So with the crowd of `--fit`, up to a quarter of a dead host's phones were played by nobody in some segments, long after the two that a take-over may cost. [Spare room](../decisions/spare-room.md#ten-machines-of-three-cores) has the runs.

Those phones are absent, as they would be with no stand-ins, and are replayed. The runs were `kept`. That the lowest reading is the cause is from reading the code.

## Cause

That guess was wrong, and offering more [gained nothing](../measurements/trials-0.8.md#cheap-machines). [Recorded readings](../decisions/trusting-a-reading.md) showed that stand-ins are full at 82 to 89% of what they read,
so both sizing and the offers counted on time that was not there. And the readings scattered far more than the speed did.

## Fix

Readings are smoothed, a stand-in counts on 90% of them, and sizing counts what it then offers. That costs a tenth of the crowd.

## Test

`Gauge.AStandInThatSlowsShedsGuestsBeforeItsReadingIsUsedUp` and `Dealer.AnAcceptedCrowdOutlivesAnyLossOfTheChosenShare`. The trial with ten machines on one was not repeated.

## What remains

[Z2301](Z2301-a-full-stand-in-leaves-a-few-guests-out.md).
