# B225: A frozen machine whose network returns late has segments in doubt, although its cut is proven

Status: fixed
Found by: an independent tester of the verdict, who is a model.

## How it showed

A host was cut off for 6 s, and its clock lost 2 s meanwhile. Two segments of 200 ms were `in_doubt`, between others that were `paused`.

## Cause

A pause is the first excuse that is tried. Where it came from a leap that showed only after the turn, it was dropped, and the cut was never tried.

## Fix

Such a batch is explained again without pauses. It is partly away only if that gives no excuse.

## Cost

None.

## Test

`tests/cases`, case B225. `ContactLogTest.ACutStillExcusesWhenAPauseInItDoesNotCount`.
