# V41: `fit --joined` takes ten or more pieces in the shell's order

Status: fixed
Found by: an independent tester, a model.

## How it showed

An outage from walk9 into walk10 was 500 ms for 1,000, and the smallest budget 68 for 95.

## Cause

Only a pattern was sorted by its numbers. A shell hands over a list, with walk10 before walk2.

## Fix

A joined list is refused if a longer number comes just before a smaller one, in names that are otherwise alike.
We do not sort it, since that would silently change a list whose order is meant.

## Cost

Such a list needs a pattern, or other names.

## Test

`tests/cases`, case V41.
