# T509: The towers' counters miss the air time that is lost while both are down

Status: fixed
Found by: an independent tester, who is a model.

## How it showed

Both towers were killed for 6 s. Their counters of late and unplanned slots came to 46 to 123, where 4 or 5 segments of 120 were `off_air`.

## Cause

A tower began at the oldest useful slot, and counted nothing before it.

## Fix

It counts as late the blocks between the progress on its disk and that slot, as it would after a pause.

## Cost

The disk knows only whole blocks, so the rest of those that it had begun is left out. A tower with an empty disk counts from its start.

## Test

`tests/cases`, case T509.

## Still open, with no case

Blocks that had begun, and a tower on an empty disk, go uncounted.
