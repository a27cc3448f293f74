# T406: A fetch of a run that was stopped late waits 30 s, and not 5

Status: fixed
Found by: an independent tester, who is a model.

## How it showed

- Harm: a needless wait, which the fix of S364 left. Promise: D143.
- Steps: stop a run within `plan_ahead` of its end, and fetch it.
- Figures: 31 s and 34 s, against 6 s after an earlier stop.

## Cause

The fetch asked only whether the last segment has a plan, and towers commit that early.

## Fix

It also shortens its wait as soon as it has copied a tower's mark that the run ended early. The store's word still serves where both towers were down.

## Cost

None.

## Test

`tests/cases`, case T406.
