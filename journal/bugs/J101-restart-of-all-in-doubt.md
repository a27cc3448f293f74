# J101: A restart of all towers and hosts leaves a segment in doubt

Status: fixed
Found by: a model, in the output of case H15.

## How it showed

All towers and hosts were killed and started again at once. One segment was `in_doubt`, and the run `incomplete`.

## Cause

A tower records a block 1.5 s after it has sent the last slot, so that record died with it. Its successor sends only the slots
whose air time is still to come. Nothing in the reports said that the first 48 slots had been sent. The evidence did not force
this: every host had held the whole block.

## Fix

A host's `progress` names the latest blocks that it had whole, and its successor's record passes that on. The verdict takes
it as proof that the block reached a host. After a loss of power it may be a segment behind, which only leaves a doubt.

The case then failed 2 times of 3 for another reason. The new hosts waited for the slots that the new towers would never
send again, and marked that as a failed feed (J35). The host had left the predecessor's blocks out of only one kind of
mark. Now the verdict leaves them out of all of a successor's marks.

## Cost

Up to 8 bytes in a start's record.

## Test

`tests/cases`, case J101. `MissingSlots.UnlessAHostHadThemAllBeforeItDied`,
`Lineage.ItPassesOnOnlyTheLatestStretchOfSegmentsThatCameWhole`.
