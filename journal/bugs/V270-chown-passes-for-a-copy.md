# V270: A `chown` before a host's restart puts its gap in doubt

Status: open
Found by: an independent tester, a model.

## How it showed

A host was killed, and its directory was given to its own user, as a container's entry point does. Five segments were `in_doubt`. A second tester found it as V280.

## Cause

The fix of [V9](V9-rewound-to-the-start-of-a-cut.md) took any file whose times of change and of modification differ for a copy.

## Fix

At fdac4c00 a host went by the file's time of birth alone. That let in [V275](V275-backup-copied-over-the-files.md), a false `kept`, so it was undone.

Not tried: rename an empty file at each sync. A copy over the files would leave two of them, and a `chown` one.

## Cost

None.

## Test

Case V270, which is expected to fail.
