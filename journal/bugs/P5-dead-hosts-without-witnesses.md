# P5: Dead hosts count as present when the store and collectors blink too

Status: fixed
Found by: an independent tester of the promises, who is a model.

## How it showed

All but the towers lost power for 3 s. The dead hosts had 2,880 misses as `off_air`, and the run was `broken`.

## Cause

A slot that no tower vouched for was taken as never sent.

## Fix

A tower's record now also lists what it sent while it heard nobody. Only slots in no record are off air. These
are `in_doubt`. The tester proposed `kept`, but a tower that is cut off leaves the very same record, and a
hanging disk defeats a gap that no collector bears out.

## Cost

The run is `incomplete`, not `kept`.

## Test

`tests/cases`, case P5. `MissingSlots.AreInDoubtIfARecordIsLackingOrItsTowerHeardNobody`,
`Excuses.APhoneWhoseOnlyTroubleWasItsOwnTimeAwayIsNoSureMiss`.
