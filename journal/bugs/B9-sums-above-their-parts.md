# B9: Sums that stand above their laps are read as data

Status: fixed
Found by: an independent tester of the fixes, who is a model.

## How it showed

Three laps, each below its own sum, read as twice as long.

## Cause

Parts were searched only downwards. A sum on top had to cover the whole table.

## Fix

The same search runs upwards too, and then once more downwards for a grand total. Each pass skips the sums already
found.

## Cost

Two more passes over the rows, not measured.

## Test

`tests/cases`, case B9. `Traces.SumsMayStandAboveTheirParts`.
