# O61: Restoring a host and all collectors turns a `broken` run into `kept`

Status: fixed
Found by: an independent tester of the operator's tools, who is a model.

## How it showed

A host and the three collectors were backed up on air, and the run ended `broken`. All nodes were stopped, those four were restored, and all started again.
A new fetch was `kept`, with the host `down` in eleven segments that it had played, 5 times of 5. Empty collectors did the same.

## Cause

A gap is proven by a tower's word that a collector was storing reports, and so would have the host's. The towers sent those records again from their spools,
to collectors that had since lost everything else.

## Fix

A tower keeps the name of its last acknowledged record in `progress`. If all three collectors say that they lack it, the tower reports a mark, and every gap up to that
segment is `in_doubt`. While no collector within reach has that record, the tower withholds it. Otherwise the first collector to return would pass it on, and the others
would seem to have kept it.

| Option that was not built | Why not |
|---|---|
| Each collector says what it has lost | Three that are replaced one after another have lost nothing |
| Mark once the others have been silent for a while | One collector that merely lags would put every gap in doubt while the others are down |
| Each parent reports how far its children got at the end of every run | Two more records for each host in every run |

The mark needs a tower that kept its disk, and an answer from all three collectors. Without either, the gap can still be `down`: see [J301](J301-restored-with-the-towers.md).

## Cost

One more write of a tower's `progress` for each segment, with no sync. After the loss of all three collectors, the true gaps of the towers' last run are in doubt too.
While both collectors that acknowledged a tower's last record are out of reach, the third does not get that one record.

## Test

`tests/cases`, case O61, and with `--empty`. `GapsTest.NoGapIsProvenWhereAllCollectorsHaveLostTheirReports`.
