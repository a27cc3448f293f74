# B21: One member's full disk keeps the store down after the other two restart

Status: fixed
Found by: an independent tester of the fixes, who is a model.

## How it showed

With one member's disk full, the other two were killed and started again. Nothing was committed until that disk had
room. Release 0.4.0 went on.

## Cause

The fix of S9 made a stranded member wait until its ledger had all of its etcd, on the ground that a rebuild needs that
disk anyway. But it was etcd's own files that held the room.

## Fix

What the ledger refuses during a rescue stays in memory. The member ends etcd, removes its files, and writes those
records before it offers its ledger. If that fails too it keeps them and tries again, where a member with nothing to
lose exits. Giving up the copy would have been simpler, and would have brought S9 back.

## Cost

At worst the store's content in memory for a moment. A member that is killed in that moment loses what only its etcd
had, as it did before. If something else takes the room at once, the rebuild still waits for that disk, since it needs
three running etcds.

## Test

`tests/cases`, case B21, and `LedgerSyncTest.ARescueHoldsOnToWhatTheDiskRefuses`. The case meets the bug only if etcd
outlives the full disk, about one attempt in two. The case cannot tell if it never does in twelve. We first let it
pass after six, and an independent check of our tests found that weaker than the tester's script.
