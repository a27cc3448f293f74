# T303: Faults that never struck are logged as struck and seen through

Status: fixed
Found by: an independent tester, who is a model.

## How it showed

The operator lost its network just before three restarts. None happened, all were in `events`, and the run was a plain `kept`.

## Cause

An order counted once it was written to a link that seemed open.

## Fix

Only [supervisors' records](../decisions/fault-records.md) are logged.

## Cost

`run` may wait 3 s longer at its end for a silent supervisor.

## Test

Case T303. `DrillTest.LogsOnlyWhatTheNodesOwnSupervisorSays`.
