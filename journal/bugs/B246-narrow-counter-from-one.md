# B246: An outage across a join is cut in two where a narrow counter begins just above 0

Status: fixed
Found by: an independent tester of the recent fixes, who is a model.

## How it showed

An outage of 14 s was replayed as 10.2 s, and the rest lay elsewhere.

## Cause

The count was presumed to begin at 0, so the next piece lacked a little less than whole turns.

## Fix

If the presumed packets are what the piece needs for whole turns, within 8, they are moved to the join before the turns
are placed.

## Cost

None.

## Test

`tests/cases`, case B246.
