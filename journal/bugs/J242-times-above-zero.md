# J242: In under eight rows of sizes, times that start above 0 are read as the base layer

Status: fixed
Found by: an earlier tester of the readers, who is a model, and who left it as a lead.

## How it showed

Rows that began with 1000, 2000 and 3000 gave one layer too many.

## Cause

The fix of J151 knew times only by their 0.

## Fix

A first column that rises in every row, and twice by the same step, needs `columns`, unless all columns do so. We first
judged every column that way. That refused a table in our own tests, whose second layer was 40, 50, 60 and 150.

## Cost

A made-up table whose base layer alone is such a ramp needs `columns`. Two rows that start above 0 still cannot be told.

## Test

`tests/cases`, case J242. `SizesTable.AFewRowsOfTimesNeedNotStartAtZero`.
