# V9: A host whose disk is rewound to the start of its cut is `down` in what it played meanwhile

Status: fixed
Found by: a model's reading of the fix of [J209](J209-crash-dated-early.md), and then on processes.

## How it showed

A host was cut off, and its directory copied at once. It played on from the blocks that it held, and missed one. It was killed 2.4 s later, and started on the copy.
That segment was `down`, which can give a false `kept`. An older copy gives itself away by the batches that followed it.

## Cause

Only that disk knew that the host ran after the cut began.

## Fix

This page first said that no fix is possible, since a loss of power leaves the same bytes. But it does not leave the same file. A copy has another time of birth,
which the file now records, or a time of modification that was set afterwards. The successor's record says that it comes from a copy.

The gap is then in doubt for as far as the host can have held slots, and `down` from there. A goodbye, or a record from the true disk, ends the doubt.
A copy that has missed a whole process cannot say how that one ended, so it explains no more than an empty disk.

Towers name no predecessor on a copy. For a host, that would leave the whole gap unreported, and forget a crash.

## Cost

A host that was killed, and returns on a copy, has five segments of 1 s in doubt. A change of the file's owner or mode while the host is dead looks the same.
A volume that is rolled back leaves no sign: [V14](V14-volume-rolled-back-to-a-cut.md).

## Test

`tests/cases`, case V9. `GapsTest.ACopyOfTheDiskLeavesTheBlocksThatTheHostHeldInDoubtUnlessItSaidGoodbye`, `GapsTest.ACopyThatMissedAWholeProcessExplainsNothing`,
`ProgressRecord.KnowsACopyOfItselfEvenAfterWritingToIt`.
