# B42: Mild events make the interval far too narrow under shared fades

Status: fixed
Found by: an independent tester of the recent fixes, who is a model. The fix of U13 exposed it.

## How it showed

With a spread of nine segments, shared fades and two events of 1% loss, 21 intervals of 40 held the mean. Without the events 36 did.

## Cause

Differences between an event's periods are not counted as chance, and each partly struck segment is a period. No period then held
two batches, so the run seemed to have no scatter at all.

## Fix

The sample also keeps batches that ignore the periods. If the periods leave under half of the degrees of freedom in whole batches, the
higher of the two variances counts. That holds for whatever cuts a run up, so we chose it over a rule for which segments begin a
period. 36 intervals of 40 now hold, as without events.

Batches of one segment keep the old rule. Their channels have no fade or spread that ties segments together.

## Cost

In a short run with long fades, a hard event now widens the interval.

## Test

`tests/cases`, case B42, and `ShareSample.KeepsTheScatterOfBatchesThatEachHaveAPeriodOfTheirOwn`.
