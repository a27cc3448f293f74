# V480: Plain kills pass for collectors that lost their disks

Status: fixed
Found by: a model's test of 0d963bf2, which brought the bug. No release had it.

## How it showed

Both towers died for 0.5 s. Later a host was killed for good, and the collectors were killed in turn, so that the hosts met only one that lagged.
No disk was lost, but the host was `in_doubt` to the end and the run `incomplete`. Earlier programs said `gone` and `kept`. Promises: D82 and D7.

## Cause

The fix of V421 heeded a host's mark of lost reports if any segment up to it lacked a tower's record. Towers that are killed leave such segments too.

## Fix

A missing record no longer counts if a tower's restart on its own disk explains it. The mark's last segment must still have a record:
collectors lose their latest reports first, and towers that are restored with them look as if they had been down.

A first attempt excused only a tower's proven gap. It failed with one tower dead and the other killed, which lost the record of a segment that it had sent.

## Cost

The doubt remains if the segment that the lagging collector lacks is itself one of which no tower has a record,
or if the only tower that was up came back on an empty disk.

## Test

Case V480, and `SilentHost.IsGoneIfOnlyAHostMissedAReportAndTheTowersLackRecordsOfTheirOwnGaps`.
