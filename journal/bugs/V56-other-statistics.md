# V56: Rows of other statistics become the worst seat

Status: fixed
Found by: an independent tester, a model.

## How it showed

With a last row `Standard error,0.46`, forty seats needed 2,206 slots for 26.

## Cause

The fix of T813 refused a late name only beside one of nine statistics.

## Fix

It is refused again if all other seats are bare numbers, or if it has a statistic's word.
Among seats such as `A1`, an unknown word beside an unknown statistic still passes for a seat, as `Press box` must.

## Cost

None.

## Test

`tests/cases`, case V56.
