# N40: On a trace with no period, budgets up to four times `min_budget` are refused

Status: open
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

None was tried, for lack of time. Two things are left to try: an allowance that a better plan cannot lose, and a comparison with `plan_for` that a tie passes.
[N41](N41-refused-beside-its-proof.md) may go with them.

## Cost

The error is a refusal, and never a plan that is too small. A smaller budget may be accepted.

## Test

`tests/bugs`, case N40, which is expected to fail.
