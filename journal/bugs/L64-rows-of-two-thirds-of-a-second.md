# L64: Beside whole seconds, any outage vanishes if rows come every 600 to 667 ms

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

11% loss read as 1%.

## Cause

A third of the seconds held one row, so the column passed for a count by ones. It then stood still too often for one,
and was not checked.

## Fix

A column whose values mostly have several rows is no such count.

## Cost

None.

## Test

`tests/cases`, case L64. `Traces.ATickNeedNotHoldAWholeNumberOfRows`.
