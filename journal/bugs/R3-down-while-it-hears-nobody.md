# R3: One restart makes a running host `down` for as long as it hears nobody

Status: fixed
Found by: an independent tester of the reports and collectors, who is a model.

## How it showed

With the feed cut and the collectors dead, a restart of 0.1 s made hosts `down` for ten segments through which
they ran, and the run `kept`. It was also found as P2.

## Cause

A gap lasted until the new process first heard a node, and unlike a cut it needed no witness.

## Fix

A gap ends 1 s after the process starts. After that the host has to claim a cut, and both need a live
collector. Without one the misses are `in_doubt`. See [the rules](../decisions/doubt.md).

## Cost

A true death while all collectors are down is in doubt too, and can make a run `incomplete`.

## Test

`tests/cases`, case R3. Case P2 too. `HostRunTest.OneThatStartedLongAgoAnswersForTheSegmentsThatItNeverGot`,
`MissingSlots.AGapNeedsACollectorThatStoredReportsUntilItsBatchWasDue`.
