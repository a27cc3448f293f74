# V271: A tower that froze erases the last segments of a finished run

Status: fixed
Found by: an independent tester, a model.

## How it showed

It woke during the next run. A fetch then turned `broken` with 240 rows into `incomplete` with 160. No release had this.

## Cause

It marked the run's end by its stale clock. The first fix of V184 let the other tower refute that only by sending more than its lead beyond the mark.

## Fix

A segment that a tower sent and a host sealed has aired, whatever the marks say. If the last one has, the run did not end early. That costs nothing.

## Test

`StoppedRun.AiredPastItsMarkOnlyWhatWasBothSentAndSealed`.
