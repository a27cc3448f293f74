# T310: A stopped run has rows for segments that never aired

Status: fixed
Found by: an independent tester, who is a model.

## How it showed

A host was cut off across a `stop`, and its phones were `in_doubt` for as long as it was away. T408 is the same with a pause.

## Cause

A host seals segments until it hears of the next run, and nothing recorded when a run left the air.

## Fix

A tower that leaves an unfinished run records the first segment that had not begun. It takes the time from its disk if it has just started.
From the earliest such segment on, only those that a tower sent have rows.

A record by `stop` was rejected: it does not know the run time while both towers are held, and a new run would need the same.

## Cost

If both towers are truly away at the stop, the end is the time at which the first of them hears of it. If both machines have restarted too,
none is recorded.

## Test

Case T310.
