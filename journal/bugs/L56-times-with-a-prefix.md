# L56: An outage vanishes beside times such as `t=12.00`

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

11% loss read as 1%.

## Cause

Only brackets and a plus were passed over before a number.

## Fix

In a column that is headed as a time, what stands before the digits is passed over. So is anything that ends in `=`.
Times that a spreadsheet has rounded to `1.79900E+12` tell nothing, and are like no column at all.

## Cost

None.

## Test

`tests/cases`, case L56. `Traces.ATimeMayChangeItsShapeAsItGrows`.
