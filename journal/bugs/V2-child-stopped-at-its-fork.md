# V2: A host that is paused while it forks, and then killed, never starts again

Status: fixed
Found by: an independent tester, a model.

## How it showed

A scenario's restart, pause and kill left stopped children that held the data directory's lock. A local `run` did not end.

## Cause

The supervisor stopped the whole group, but killed only the node. A child asks to die with its parent only after the fork.

## Fix

Whenever the node is killed or found dead, its whole group is killed.

## Cost

None.

## Test

`tests/cases`, case V2.
