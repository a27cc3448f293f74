# B140: Recurring outages pass for pauses between bursts

Status: fixed
Found by: an independent tester of the recent fixes, who is a model.

## How it showed

Twenty like outages beside a column of numbers read as 10% loss for 40%, also with `skips`. The fix of L40 made this.

## Cause

Bursts were ruled out only where the usual step was the interval, which a count or a time in days never is.

## Fix

Bursts now need evidence: their mean step must be the interval, or sequence numbers must show the losses anyway. A count
by ones has none.

## Cost

None.

## Test

`tests/cases`, case B140.
