# N40: On a trace with no period, budgets up to four times `min_budget` are refused

Status: fixed
Found by: an independent tester of the planner, who is a model.

## How it showed

For 400 s of plain bursts, 300 segments and `spread_ms = 0`, `plan` accepted 31 to 45 slots. It refused 48, 64, 106 and 125, and then named 126 as the smallest budget.
In simulation the refused plan at 106 gave 99.92%, and the accepted one at 31 gave 99.61%. Of 60 random traces, 5 had a refused budget among 8 that were tried
above `min_budget`. Release 0.4.0 accepts 29 and all above it.

## Cause

By reading, `over()` in `trace_cover.cpp` takes the mean over offsets while the worst offset is less than one segment worse. More slots lower the mean while the worst
offset stays at 2 in 400, so the better plan loses that allowance. With `neglected()` its bound is then 0.99499994, just under `plan_for`. The search checks only
12 budgets above the smallest.

That near miss is a cause by itself if the trace's length in segments is a multiple of 200. With 600 segments, where the allowance does not apply, 236 slots passed with 0.995, and 237
failed with 0.9949999998.

## Fix

Where chance explains the worst offset, the failure that counts is the mean, or the worst less one segment of the run if that is more. That falls
whenever a plan gets better. The claim is the same: no offset costs a phone more than one segment above the bound. The test of chance is unchanged.

Where only what the sweep neglects puts a bound past its limit, the sweep is made again and neglects next to nothing. Letting a near tie pass was
the other way. It would have certified plans that miss `plan_for`, if only just, so it was not built.

## Cost

A second sweep at a tie. The case needs 29 slots. Slots can still fall badly at one budget, since each budget has its own times.

## Test

`tests/cases`, case N40, and `OnBurstyTrace.IsAcceptedFromTheSmallestOnAndNeverRefusedBesideAProof`.
