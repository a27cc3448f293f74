# J63: Totals that began before the file last one row too long

Status: fixed
Found by: an independent tester of what the product reads, who is a model.

## How it showed

Eleven readings, a second apart, lasted 11 s.

## Cause

The first row, which is only the base, was kept as an interval.

## Fix

It is left out.

## Cost

None.

## Test

`Spots.TotalsThatBeganBeforeTheFileLastFromItsFirstRow`.
