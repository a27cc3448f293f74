# B20: A fetch makes a run whole without its plans, and they are later deleted

Status: fixed
Found by: an independent tester of the fixes, who is a model.

## How it showed

The members were started before their volumes were mounted. A fetch got every report and no plan, and said nothing. When
the disks returned the run was listed as collected, and five runs later 9 of its 20 plans were gone for good.

## Cause

A fetch took a run that the store lacked for one that it had deleted, which is [S1](S1-rejoin-erases.md)'s guess in
another place. And the note that a run is whole has no count of plans, so it covered whatever turned up later.

## Fix

A run that the store lacks is whole only with a record of its deletion, or a plan for every segment. Nor does lacking it
prove any longer that it has left the air.

That alone leaves a second road: members on an old backup have the run with some of its plans, a fetch gets those, and
the real disks return. So being whole no longer makes a run collected. Only the note with a count does, for as long as
the store has no more plans than that. A run that is not collected stays in the store and in the list, even if its
reports have expired.

## Cost

One more commit for a whole run. A run that was whole while the store lacked it needs one more fetch if it comes back.

## Test

`tests/cases`, case B20. `StoreClientTest.ARunThatWasWholeIsNotCollectedOnceMorePlansTurnUp` and
`KeptRuns.AnExpiredRunWithPlansThatNobodyHasStaysAndIsListed`.
