# V270: A `chown` before a host's restart puts its gap in doubt

Status: fixed
Found by: an independent tester, a model.

## How it showed

A host was killed, and its directory was given to its own user, as a container's entry point does. Five segments were `in_doubt`. A second tester found it as V280.

## Cause

The fix of [V9](V9-rewound-to-the-start-of-a-cut.md) took any file whose times of change and of modification differ for a copy.

## Fix

A host goes by the file's time of birth, and by those two only on a file system that keeps none.

## Cost

A backup that is written into the existing file goes unseen, as in [V14](V14-volume-rolled-back-to-a-cut.md).

## Test

`ProgressRecord.KnowsACopyOfItselfEvenAfterWritingToIt`.
