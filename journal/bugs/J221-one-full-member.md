# J221: One store member with a full disk keeps every run from starting

Status: fixed
Found by: a fixer of the store, who is a model, from a tester's lead.

## How it showed

One member's disk was full, and the other two committed. Each `run` named the disk and ended with status 4. Killing that member would have let it start.

## Cause

Any node's obstacle ended a run before air time, even that of a node which the run can do without.

## Fix

A member's obstacle ends the run only if another member in reach is not ready either. Otherwise the run starts without it, and
says why. A tower's still does: what hinders one, such as a missing video file, is mostly a mistake in the run.

## Cost

Such a start waits 5 s for the member, as for any spare.

## Test

`tests/cases`, case J221. `Readiness.AMembersObstacleEndsARunOnlyIfAnotherIsNotReadyEither`.
