# O34: After a restore, a directory that has more of a run than the cluster can never make it collected

Status: fixed
Found by: an independent tester of the operator's tools, who is a model.

## How it showed

Every node was restored from a backup that lacked a late host's reports. Each fetch into the run's whole directory then took
all of `--wait`, and left the run not collected.

## Cause

A fetch waited until two collectors held each report of the directory, and nothing gives them back one that they have lost.

## Fix

Once all three collectors have answered and the directory has all that they hold, a report that none of them has no longer
counts. With fewer in reach it still does, since the missing one may be about to share it.

## Cost

None.

## Test

`tests/cases`, case O34.
