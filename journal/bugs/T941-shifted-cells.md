# T941: A short or long row is read from the wrong column

Status: fixed
Found by: an independent tester, who is a model.

## How it showed

Rows without a position gave 17 slots for 310.

## Cause

Only rows with too many filled cells were refused.

## Fix

Separators are counted. A row of another width passes only if all its numbers are in place. The cost: where every row has one more separator than the headings, the column must go by number, since one heading may cover two cells.

## Test

`tests/core/scenario/tables/shape_test.cpp`, `NoCellIsReadFromItsNeighboursColumn`.
