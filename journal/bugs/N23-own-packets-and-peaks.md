# N23: With `shed_peaks`, `plan` says that your own packets fail, beside a bound that shows that they hold

Status: fixed
Found by: an independent tester of the planner's figures, who is a model.

## How it showed

Forty packets were not feasible, although the planner's own plan had the same forty.

## Cause

The user's own packets were always judged segment by segment.

## Fix

They are judged as `shed_peaks` says.

## Cost

None.

## Test

`tests/cases`, case N23.
