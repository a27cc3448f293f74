# V182: A stopped run never expires

Status: fixed
Found by: an independent tester, a model.

## How it showed

A run was stopped and fetched, with no fault. After four more whole runs the collectors still kept it.

## Cause

Every host owed the segments that never aired, and the towers their last word.

## Fix

`RunEnd` says what each host owes of such a run: all that aired, or less if it has marked where it left off. A tower's mark of the end is its last word.
Forgiving every host the last segments was rejected, since one that is cut off may still hold their batches.

## Cost

One mark from each host. A host that left for good before the stop must still be written off, and so must all hosts of a run whose end no node could date.

## Test

`tests/cases`, case V182. `StoppedRun.IsOwedAllThatAiredUntilAHostSaysWhereItLeftOff`.
