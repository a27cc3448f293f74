# N4: `--best-effort` gives up promises that fit

Status: fixed
Found by: an independent tester of the planner, who is a model.

## How it showed

At `min_budget_at_promise`, best effort gave a group between 82.6% and 98.6%, where `plan_for = 0.99` in the
same slots kept 99%.

## Cause

Best effort asked only the tables, in an order of slots that was fitted for `plan_for`. The search that had
found `min_budget_at_promise` was thrown away.

## Fix

The planner keeps that search, and best effort takes its certified plan where it fits. Failing that, it takes
a certified plan that sheds peaks, with the margin and then without. The plan for a budget that is too small
is now made only when somebody asks for it, so that the offers of a refusal do not pay for it.

## Cost

`simulate` and `run` with `--best-effort` make one more search. `plan` made it already.

## Test

`tests/cases`, case N4, and `BestEffort.KeepsThePromisesWithoutTheirMarginWhereThatFits`.
