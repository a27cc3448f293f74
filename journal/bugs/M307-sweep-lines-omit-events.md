# M307: A sweep's lines leave events out, and the saved figure does not say so

Status: fixed
Found by: an independent tester of the pages, who is a model.

## How it showed

With `--simulate` and an event, the markers lay far below the lines, as if the planner were wrong.

## Cause

Only the plots of budgets carried the planner's belief.

## Fix

Every plot of a prediction says so in its caption, which is saved with it. So do the tables, and a run's verdict.

## Cost

None.

## Test

`test_every_prediction_says_that_it_leaves_events_out` in `tests/cli/test_sweep_page.py`.
