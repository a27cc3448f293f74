# KA37: After all nodes are restored, segments that aired read `off_air`

Status: fixed
Found by: a model's reading of the journal and the manual of c1d3c1c7.

## How it showed

- The fix of [J301](J301-restored-with-the-towers.md) left this.
- Steps: back up every node on air. After the run, restore them all, and fetch anew.
- Figures: 16 more of 48 rows are `off_air` than in the run's own directory. The verdict is `incomplete`.

## Cause

That of [V22](V22-restored-towers-prove-silence.md).

## Fix

V22's rule mends the first case. But if the restored nodes go on with the run, the lost segments lie between two that have reports. By the contents of the disks, that is just
a power cut of the whole site, whose segments are truly `off_air`. The file system tells them apart: `tar` gives a file its old time of modification and a new time of change.
A tower whose `progress` has two such times names no predecessor, like one with an empty disk. Those segments are then `in_doubt`.

To doubt every segment that no node reports was not built, since it would cost each power cut its verdict.

## Cost

The same holds for a tower whose disk was copied to another machine, or given to another user. Snapshots of every disk that are rolled back while the run lasts leave no trace,
and read as a power cut.

## Test

`tests/cases`, case KA37. Case KA37b has a run that goes on.

[V200](V200-all-volumes-rolled-back.md) has the snapshots.
