# B203: A chain with `loss_good` above `loss_bad` has no headroom of loss

Status: fixed
Found by: an independent tester of the planner's fixes, who is a model.

## How it showed

The headroom was null, and 0.111 for the same chain with its states' names swapped.

## Cause

The search for a mean loss went upwards from `loss_good`.

## Fix

The states are put in order first, also for the length of the fades and the curve of quality.

## Cost

None.

## Test

`tests/cases`, case B203.
