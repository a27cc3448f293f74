# G7: The advice names a setting that the run already had

Status: fixed
Found by: an independent tester of the pages, who is a model.

## How it showed

A run that followed the advice, and broke by a blackout that no budget mends, was told to add its own `spread_ms=750`.

## Cause

A stored run does not say who chose its spread, so an advice with fixed packets always named it.

## Fix

The spread is named if it differs, or if another setting does, under which the planner might choose anew. That alone was not enough: the second
advice starts from the first one's budget, and may share it out differently for no gain. So a run's own packets are tried first, and if they hold there
is nothing to add.

## Cost

One more plan for a run with packets of its own. Beside other settings, the spread may still be one that the user had fixed.

## Test

`test_a_run_that_followed_it_gets_no_setting_again` in `tests/cli/test_advice_page.py`.
