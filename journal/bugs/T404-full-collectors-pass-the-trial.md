# T404: `run` ends the run on air although the collectors are known to be full

Status: fixed
Found by: an independent tester, who is a model.

## How it showed

With all collectors full, `status` exited 4. A new run still took the air, and both runs were lost.

## Cause

`status` read a node's `trouble`, and the trial only its `ready`.

## Fix

No node with a trouble is ready for any run: see [one check of readiness](../decisions/one-readiness.md). A collector whose commit failed tries a
write of that size twice a second. Otherwise its trouble would last until a report came, and no run could start to bring one.

## Cost

The refusal comes after `--wait`, as for collectors that are down.

## Test

Case T404. `SoundCluster.CouldNotStartTheNextRunWithTwoCollectorsInTrouble`,
`Collectors.ATrialEndsTheTroubleOfAFullDiskThoughNoReportComes`.
