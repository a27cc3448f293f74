# R8: A plain kill during a sync leaves the run `incomplete` for ever

Status: fixed
Found by: an independent tester of the reports and collectors, who is a model.

## How it showed

Four of five hosts that were killed in mid-sync had their whole gap unreported.

## Cause

The successor named an end that was one batch too early, and the verdict took that batch for the sign of a
rewound disk.

## Fix

The predecessor's unbroken batches may move the gap's start by 2 s. Its record says how many segments that is,
so older runs keep their verdicts.

## Cost

A disk that is rewound by under 2 s is no longer noticed, and need not be.

## Test

`tests/cases`, case R8. `GapsTest.BatchesThatWereOnTheirWayMoveTheGapWithinTheLeeway`.
