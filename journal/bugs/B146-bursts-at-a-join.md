# B146: Joined pieces of a capture in bursts are refused if they part in a pause

Status: fixed
Found by: an independent tester of the recent fixes, who is a model.

## How it showed

A capture that was rotated by time was said to skip 9 rows at the join.

## Cause

The fix of L40 held only within a file.

## Fix

A join allows for the usual pause too.

## Cost

None.

## Test

`tests/cases`, case B146.
