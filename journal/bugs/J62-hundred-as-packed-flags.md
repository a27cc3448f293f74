# J62: A lone column of 0 and 100 is read as packed flags

Status: fixed
Found by: an independent tester of what the product reads, who is a model.

## How it showed

3,000 rows read as 3,600 packets.

## Cause

Any cell of zeros and ones was a run of flags.

## Fix

A file that has both lone flags and packed ones is refused with the line. Only the last row may be that short.

## Cost

None.

## Test

`Traces.ABrokenFirstValueIsNoTitle`.
