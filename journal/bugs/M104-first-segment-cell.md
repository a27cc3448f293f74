# M104: A broken number of the first segment is blamed on the columns

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

With `NaN` or nothing in the first cell under `segment`, the refusal said that the columns may be no layers.

## Cause

That one cell decided whether the column numbers the segments.

## Fix

It numbers them unless most of its cells are names. Each of its cells is then read, or refused with its line.

## Cost

None.

## Test

`SizesTable.ABrokenNumberOfASegmentIsRefusedWithItsLineAlsoInTheFirstRow`.
