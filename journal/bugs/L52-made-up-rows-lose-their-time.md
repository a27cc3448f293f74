# L52: Counts that make up for missing rows shrink the walk and every outage

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

A walk of 300 s read as 180 s, and outages of 4 s as 2.4 s.

## Cause

A large row excused the leap of the time, but the rate was still the packets over the rows that were there.

## Fix

The rows that were excused count towards the time, also at a join. A total of bytes leaps with a large row too, so the
column must be headed as a time, count by ones, step by the interval, or be `skips`. Without such a column nothing shows
the time.

## Cost

None.

## Test

`tests/cases`, case L52. `Spots.ARowThatMakesUpForAGapAtAJoinKeepsItsTime`.
