# L35: In a log of two receivers, the chosen one's outage at the start or end vanishes

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

With `where` on one of two receivers, 30 s without reception at either end read as no loss, also with `skips`.

## Cause

Only the time between the rows that were kept was checked.

## Fix

The outermost rows of the other receivers are read as this one's, and the same check then tells how far they are. Up to
a second counts as nothing. Rows with no sequence number at an end count as lost, if those in mid-file lie where numbers
are missing.

## Cost

A receiver that only began to log late is now refused until `where` vouches for the time.

## Test

`tests/cases`, case L35.
