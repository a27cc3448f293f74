# J246: A list of the lost packets that has no heading is read as one of arrivals

Status: fixed
Found by: an earlier tester of the readers, who is a model, and who left it as a lead.

## How it showed

The numbers of one outage read as no loss, also under the comment `# lost_seq`, which is how NumPy writes a heading.

## Cause

The fix of J150 looked only at a heading.

## Fix

A last comment that says just that is refused too. With no words at all, no fix is possible: the numbers 1000 to 1299
are byte for byte a capture that lost nothing, which must be read. Only `format` then says which it is.

## Cost

None.

## Test

`tests/cases`, case J246. `Traces.OnlyWordsTellAListOfTheLostPackets`.
