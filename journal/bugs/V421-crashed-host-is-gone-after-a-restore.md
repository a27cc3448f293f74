# V421: After the collectors are restored, a host that crashed is `gone`, and `broken` becomes `kept`

Status: fixed
Found by: a model's test of 11b067f0.

## How it showed

A host under `--once` aborted and stayed away. `run` said `broken`, with its phones `failed`. All collectors were restored from a backup of before the run.
A fetch into a new directory said `kept`, with those phones `gone`. Promises: D146, D16, D127 and D5.

## Cause

A supervisor tells of a crash once, so only the collectors hold that mark. The towers gave their rolls again, and those proved the host gone.
They also said that the collectors had lost reports, but only `find_gaps` heeded that. The marks of a failed feed and of short memory were lost likewise.

## Fix

A node that finds that the collectors have lost reports now says so of the supervisors too, by a second mark. A host that vanished within those segments is `in_doubt`.
The first mark would have done, but runs that are stored with it must keep their verdicts. No format changes: earlier readers take the second for a mark of a host that has no seats.

A host makes its marks as soon as one collector lacks its last report, and that one may only have lagged. So its second mark counts only where the towers' records are missing too.
[V480](V480-kills-pass-for-lost-disks.md) and [V482](V482-late-backup-hides-a-lifted-fault.md) are the two errors of that test.

Supervisors could give their marks again, but this one ended with its host. That was not built.

## Cost

After all collectors lose their disks, a host that was killed for good before then is `in_doubt` too: nothing tells it from one that crashed.
A directory that had the whole run takes neither mark, and keeps its rows. A copy that 1033be44 fetched after a restore keeps its verdict, even a wrong one.

## Test

Case V421, and `SilentHost.IsNotGoneIfTheCollectorsMayHaveLostTheWordOfItsCrash`.
