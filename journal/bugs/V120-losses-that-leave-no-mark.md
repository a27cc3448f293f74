# V120: Without `sent` or times, some losses leave no mark in a trace

Status: open
Found by: a model's reading of the manual, as part of KA5.

## How it showed

An outage of 65,556 packets reads as 20, in a lone column of numbers of 16 bits. Nor do an outage after the last row, or flags that were never
written, show. The first two come with a note that names `sent`.

## Cause

The file is byte for byte that of an ordinary walk.

## Fix

None is possible. A walk of 68,000 packets that lost 65,556 in a row leaves the same bytes as one of 2,464 that lost 20. Any reading is wrong for one
of them, and a refusal meets both.

The rules of [KA5](KA5-traces-that-hide-losses.md) and [K15](K15-restart-a-little-ahead.md) ask for `sent` where such a file has no loss or
one long gap. For the rest, a refusal would have to meet every file of flags or numbers that lacks `sent`, also the example's.

## Cost

A plan can come out too small. All the manual's commands for sequence numbers print `sent`.

## Test

`tests/cases`, case V120, which is expected to fail.
