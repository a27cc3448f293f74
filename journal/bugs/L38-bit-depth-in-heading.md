# L38: Sizes headed `base_8bit`, or with a scene beside the seconds, are refused

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

Two sound tables that 0.4.0 read were refused, one for its unit and one for several rows to a value.

## Cause

`8bit` passed for a unit. A time in whole seconds steps by 1, so it passed for a count of rows, which vouches for
nothing.

## Fix

A bit depth is no unit, and a column that is named as a time is one.

## Cost

None.

## Test

`tests/cases`, case L38.
