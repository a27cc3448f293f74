# L54: `skips` invents losses where times have thousands separators, or are durations such as `1m59.02s`

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

11% loss read as 80% or 53%.

## Cause

`1,020` was read as 1.02 beside 980. In `4m59s`, the seconds passed for the fraction that its neighbours have.

## Fix

A column of several units is read by its units. One whose numbers differ in how many separators they have is also tried
without them, and the readings compete as before.

## Cost

None.

## Test

`tests/cases`, case L54. `Traces.ATimeMayChangeItsShapeAsItGrows`.
