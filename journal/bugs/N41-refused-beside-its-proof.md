# N41: On a trace, `plan` refuses a budget beside its own proof that it is enough

Status: open
Found by: an independent tester of the planner, who is a model.

## How it showed

At 8 slots, `plan` named 40 as the smallest budget, beside a worst phone's bound of 99.72% for a `plan_for` of 99.5%. `simulate --best-effort` gave 99.72% over 6,000,000 outcomes.
With `spread_ms = 150` it said that no budget is enough. A milder form, of 1% to 13% of the slots, showed in 13 of 60 random traces. Release 0.4.0 needs 6 slots.

## Cause

By reading, a better plan can fail on a trace where a worse one passes, as in [N40](N40-larger-budgets-refused.md). So the search's plans fail where the best-effort plan passes,
and that plan is refused although its certificate holds. `certified_budget` also discards a budget if any of the next 12 fails.

## Fix

None was tried, for lack of time. What is left to try is to fix N40 first, and then to accept a best-effort plan whose certificate holds.

## Cost

`min_budget` is too large, or null. `--best-effort` runs the refused plan.

## Test

`tests/bugs`, case N41, which is expected to fail.
