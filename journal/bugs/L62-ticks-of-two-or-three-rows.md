# L62: `skips` misjudges outages where a tick holds no whole number of rows

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

750 missing rows were read as 657 or 902.

## Cause

The step was the mean of each tick's own step, over those near the median. Ticks of 2 and 3 rows are not near each
other.

## Fix

It is the time over the rows, of all ticks within a row of the usual length. Of 900 generated files with ticks of a
third of a row to ten rows, 141 were wrong, and with the fixes of L53 and L64 none is.

## Cost

None.

## Test

`tests/cases`, case L62. `Traces.ATickNeedNotHoldAWholeNumberOfRows`.
