# V58: Ordinary tables of seats are refused

Status: fixed
Found by: an independent tester, a model.

## How it showed

A last seat with a remark "looked like a summary", and `SINR dB (50% load)` was not in dB.

## Cause

The fix of T812 took an empty column for a numbered one, and that of T945 any percent sign for a unit.

## Fix

Such a column must have digits above and a name of its own. A heading that says dB is refused only for a scale.

## Cost

None.

## Test

`tests/cases`, case V58.
