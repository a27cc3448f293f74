# B244: Rows of counts that are large by chance hide missing rows

Status: fixed
Found by: an independent tester of the recent fixes, who is a model.

## How it showed

A loss of 7% read as 1%, although the times showed each missing row.

## Cause

Any surplus of a neighbour over the file's median was taken off a skip.

## Fix

Beside a time, a row makes up for others only if it is 1.4 times the upper quartile of its 16 neighbours. That alone
refused 5 more of 200 generated files, whose logger did catch up. So where such rows hold most of what the time skips,
the logger is taken to catch up always, as before.

## Cost

A time beside counts is read twice.

## Test

`tests/cases`, case B244.
