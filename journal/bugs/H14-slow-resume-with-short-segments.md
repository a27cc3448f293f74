# H14: With short segments, receivers take over 2 segments to resume

Status: fixed
Found by: an independent tester of the hosts, who is a model.

## How it showed

400 receivers that were killed at once took 14 to 16 segments of 100 ms. One that crashed twice took 6 segments of 20 ms.

## Cause

A host starts its receivers one after another, and sizing never asked how long that takes. And a receiver that failed waited until
100 ms after its last start, whatever a segment lasts.

## Fix

Both cases are mended. The wait is at most half a segment. A local `run` gives a host no more receivers than it can start in two
segments, and refuses a larger choice with the number that would do. The case passes.

A run on a cluster was not checked at all. That is [J81](J81-cluster-accepts-slow-restarts.md), whose fix also made starts far cheaper.

## Cost

Until then, a local run with segments of 100 ms had at most 57 receivers a host, unless it was forced.

## Test

`tests/cases`, case H14, and `Sizing.GivesAHostNoMoreReceiversThanItCanRestartInTwoSegments`.
