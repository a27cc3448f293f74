# L71: Rows out of order pass, although a column shows it

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

Flags in the order of a key turned an outage of 3,000 ms into one of 60 ms. Running totals with the newest first were
read as counts of their own rows. Release 0.4.0 does the same.

## Cause

A column that often falls was no clock, and so was not checked. Totals were known only by rising.

## Fix

A time or sequence number is refused if it steps evenly once sorted, while most rows lie over eight steps from the row
above. A count of packets that never rises and mostly falls needs `totals = false`.

## Cost

A column that is no clock is sorted once. Of 6,000 generated sound files with times, none that was read is now refused.

## Test

`tests/cases`, case L71.
