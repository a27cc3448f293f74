# J341: Bitrates that head a table of sizes are read as its first segment

Status: fixed
Found by: an earlier tester of the readers, who is a model, and who left it as a lead.

## How it showed

Twelve rows under `300000,700000` were planned as 1,516 kbit/s for 976, as in 0.4.0.

## Cause

A first row of numbers was doubted only if it held the heights of pictures, or was far below the others.

## Fix

It is also doubted if it is all in whole thousands, where the next row is not, and half as large again as the usual row.
Bits a second are that for segments of up to five seconds.

## Cost

A made-up table with such a first segment must number its segments.

## Test

`SizesTable.BitratesMayHeadTheLayers`.
