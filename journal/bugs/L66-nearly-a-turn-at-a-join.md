# L66: An outage of nearly a turn vanishes at a join, although the times show it

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

34% loss read as none.

## Cause

The next piece's first numbers seemed to overlap the last piece, and were left out. The time at a join was checked only
if the first and last rows were kept.

## Fix

It is checked from the outermost rows that were kept. After a skip, the rows that seemed to overlap count as arrivals.

## Cost

None.

## Test

`tests/cases`, case L66.
