# B145: At `min_budget_at_promise`, best effort breaks the promise that fits

Status: fixed
Found by: an independent tester of the recent fixes, who is a model.

## How it showed

`plan` offered 80 slots without the margin, and `--best-effort` there gave 98.7%. The fix of B44 made this.

## Cause

The offer came from a search with one mode alone, which best effort did not consult.

## Fix

It does, and the hint names the restriction.

## Cost

None.

## Test

`tests/cases`, case B145.
