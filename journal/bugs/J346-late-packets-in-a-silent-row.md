# J346: A silent row of counts that takes a loss back is refused

Status: fixed
Found by: generated files, whose generators a model wrote.

## How it showed

An iperf3 row of `0,-2` had "more lost or received than were sent". Only late packets came in that second, as an outage
began.

## Cause

The late packets were held against the row's own packets.

## Fix

They are held against those of a usual row, if that has more.

## Cost

None.

## Test

`Traces.ASilentRowMayTakeALossBack`.
