# R4: A restart excuses segments that had failed seconds before it

Status: fixed
Found by: an independent tester of the reports and collectors, who is a model.

## How it showed

With a deadline of 4 s, a kill 1.9 s after a failed feed was back turned its misses into `down`. It was also
found as P3.

## Cause

A batch waited in memory until 250 ms after its deadline, although all its outcomes were known.

## Fix

A segment in which every receiver is done is sealed 250 ms after its turn. One that is not is entered in
`progress` as owed, so a crash leaves it unreported.

## Cost

A host that dies while a receiver is behind leaves the run `incomplete`. That needs a deadline beyond the next
block's end.

## Test

`tests/cases`, case R4. Case P3 too.
`HostRunTest.AFinishedSegmentIsSealedAfterItsTurnAndAnUnfinishedOneIsOwed`.
