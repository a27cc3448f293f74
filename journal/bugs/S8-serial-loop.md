# S8: `run` spins for ever after a failed start, if clocks differ

Status: fixed
Found by: an independent tester of the store, who is a model.

## How it showed

After a run from a machine a day ahead, a start failed while it stored its settings. Every later `run` hung.

## Cause

The next serial was the last run's plus one. The failed start had left a piece under it, and each try chose it again.

## Fix

A serial now lies above those of all runs, pieces and deletions, and above the one just refused. So a try fails only if
another operator got further meanwhile. Pieces without a run are not deleted: a member may be holding back their run, as
[S1](S1-rejoin-erases.md) explains.

## Cost

Two more requests for each start. A failed start leaves its pieces, usually a few kilobytes.

## Test

`tests/cases`, case S8. `StoreClientTest.ARunBeginsAboveWhatAFailedStartLeftUnderAFastClock`.
