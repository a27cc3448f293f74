# V193: A SINR that a title, a comment or a column calls linear is read as dB

Status: fixed
Found by: an independent tester, a model.

## How it showed

The plan had 26 slots for 45.

## Cause

Only the column's own label was read.

## Fix

The remarks and a column of units are read too, unless the label says dB.

## Cost

None.

## Test

Case V193.
