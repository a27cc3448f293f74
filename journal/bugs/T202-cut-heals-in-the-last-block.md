# T202: A plain cut that heals in the last block counts as `feed`

Status: fixed
Found by: an independent tester of hosts and the feed, who is a model.

## How it showed

With segments of 6 s and a full crowd, a cut of 8.2 s cost tens of thousands of `feed` misses, and the run was `broken`. Two segments earlier it was `kept`.

## Cause

A late slot's way was taken to last until its block's end, although the slot had come. The towers had nothing more to send, so the feed seemed dry for
the rest of that time, which refutes an excuse. Sparse bundles did the same anywhere in a run.

## Fix

The way ends when the block is whole. All along it the host then lacks a slot that is due.

## Cost

None.

## Test

`FaultSweep.OneFaultOfAHostLeavesNoDoubtAndExcusesOnlyWhatItOverlaps`.
