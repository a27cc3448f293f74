# L55: Sizes headed `kb1`, `L1 (K)` or `L1 (b/s)` are read as bytes

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

A video of 2,000 kbit/s was planned as 2 kbit/s. Release 0.4.0 refused `kb1`.

## Cause

A unit had to end a word, and a digit ends none. Some units were not in the list, and cells were not looked at.

## Fix

Letters are parted from the digits after them, the list is longer, and an unread column that begins with another unit is
refused unless the layers' headings say bytes. No arithmetic shows a unit, so the list can never be whole.

## Cost

None.

## Test

`tests/cases`, case L55. `SizesTable.AUnitMayStandBeforeANumberOrInAColumnOfItsOwn`.
