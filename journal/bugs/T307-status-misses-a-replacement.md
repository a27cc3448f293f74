# T307: `status` never finds the replacement of a node that hangs

Status: fixed
Found by: an independent tester, a model.

## How it showed

Every call exited 4 with "out of reach", while a run was `kept`.

## Cause

That of [T315](T315-waiting-at-a-hung-nodes-address.md). The command dials the listed address before it has heard a registry.

## Fix

That of T315.

## Cost

None.

## Test

`Links.LeaveAHungProcessWhenItsNodeHasMoved`.
