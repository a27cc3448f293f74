# N41: On a trace, `plan` refuses a budget beside its own proof that it is enough

Status: fixed
Found by: an independent tester of the planner, who is a model.

## How it showed

At 8 slots, `plan` named 40 as the smallest budget, beside a worst phone's bound of 99.72% for a `plan_for` of 99.5%. `simulate --best-effort` gave 99.72% over 6,000,000 outcomes.
With `spread_ms = 150` it said that no budget is enough. A milder form, of 1% to 13% of the slots, showed in 13 of 60 random traces. Release 0.4.0 needs 6 slots.

## Cause

By reading, a better plan can fail on a trace where a worse one passes, as in [N40](N40-larger-budgets-refused.md). So the search's plans fail where the best-effort plan passes,
and that plan is refused although its certificate holds. `certified_budget` also discards a budget if any of the next 12 fails.

## Fix

With N40 fixed, the case needs 7 slots. Beyond that, the best-effort plan on a rough channel gets a certificate of its own, and its budget is accepted if that holds.

At first that was all. In 2 of 40 random traces, both with two layers, one slot below `min_budget` was then accepted. So `min_budget` now steps down for as long as the
best effort passes, in up to 500 slots.

We also tried it with `shed_peaks` and sizes that vary. The audit then found a budget below the smallest accepted. That budget is only sought to 0.3%, and each
step down would certify a whole run, so it stays with constant sizes.

## Cost

One more plan for each search on a trace, which waits for the search without the margin.

## Test

`tests/cases`, case N41, and `OnBurstyTrace.IsAcceptedFromTheSmallestOnAndNeverRefusedBesideAProof`.
