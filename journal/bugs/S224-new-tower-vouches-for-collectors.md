# S224: A tower that starts during a block's way vouches for collectors that were dead before

Status: fixed
Found by: reading, during the fix of [M403](M403-late-slots-pass-for-a-cut.md).

## How it showed

Its record of that block named collectors that had answered only for the last slots. A host whose feed had failed while they were dead could then be `cut_off`.

## Cause

It counted from the first slot that it had sent itself.

## Fix

It names no collector for a block whose first slot was due to leave over 0.4 s before the tower began. The other tower, or a host that had the block, can still name them.

## Test

`SendLogTest.ButNoneForABlockThatWasOnItsWayBeforeTheTowerStarted`.
