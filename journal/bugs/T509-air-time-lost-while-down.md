# T509: The towers' counters miss the air time that is lost while both are down

Status: fixed
Found by: an independent tester, who is a model.

## How it showed

Both towers were killed for 6 s. Their counters of late and unplanned slots came to 46 to 123, where 4 or 5 segments of 120 were `off_air`.

## Cause

A tower began at the oldest useful slot, and counted nothing before it.

## Fix

It counts as late the blocks between the progress on its disk and that slot, as it would after a pause.

Whole blocks left out the rest of those that it had begun. So its progress now also says how many slots it has sent or given up.

## Cost

Ten small writes a second, with no sync. The count can be 0.1 s of slots too high, or a block after a loss of power.
A tower with an empty disk counts from its start. It cannot know whether its predecessor aired the earlier slots, and the verdict's `off_air` says that.

## Test

`tests/cases`, case T509. `Towers.OneThatRestartsCountsTheRestOfTheBlocksThatItHadBegunAsLate`.
