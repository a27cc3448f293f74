# V270: A `chown` before a host's restart puts its gap in doubt

Status: open
Found by: an independent tester, a model.

## How it showed

A host was killed, and its directory was given to its own user, as a container's entry point does. Five segments were `in_doubt`. A second tester found it as V280.

## Cause

The fix of [V9](V9-rewound-to-the-start-of-a-cut.md) took any file whose times of change and of modification differ for a copy.

## Fix

At fdac4c00 a host went by the file's time of birth alone. That let in [V275](V275-backup-copied-over-the-files.md), a false `kept`, so it was undone.

These were weighed by reading, and none was built:

| Sign of a copy | Against it |
|---|---|
| An empty file that is renamed at each sync, of which a copy leaves two | It misses a copy made while a sync hangs. A live `cp` or `tar` fails on the name that vanishes. |
| A symbolic link, which `cp` makes anew and `chown` does not | It misses `rsync --inplace` with a `chown` after it. |
| An extended attribute that is named after the last write | It misses `rsync -aX --inplace`. |
| A file that is made anew before each write, and so is born after a copy's time of modification | It seems sound. But each write would wait for the directory, and a live backup can find the file gone. It needs a trial at full size. |

Each miss would be a false `kept`, which is worse than this doubt.

## Cost

None.

## Test

Case V270, which is expected to fail.
