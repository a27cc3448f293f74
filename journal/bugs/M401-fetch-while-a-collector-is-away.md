# M401: Two restored collectors prove a gap while the third is away

Status: fixed
Found by: the fixer of [O61](O61-restored-collectors-prove-a-gap.md), who is a model, from the limit of that fix.

## How it showed

As O61, but the third collector stayed down. A fetch called the host `down` in segments that it had played.

## Cause

A tower said nothing of the loss until all three collectors had answered it. Meanwhile it sent its other records again, and they vouched for the two.

## Fix

A tower says that it withholds a record as soon as one collector lacks it and none in reach has it. Gaps up to that segment are in doubt for as long as the run lacks that record.
If the third collector returns with it, nothing was lost, and the mark is void by itself. So it needs no retraction, and no tower that lives to make one.

## Cost

While the only collector in reach lags, a fetch has its gaps in doubt. A later fetch settles them.

## Test

`tests/cases`, case M401. `GapsTest.NorWhileARecordThatATowerWithholdsHasNotTurnedUp`.
