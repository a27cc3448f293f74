# F5: Summary rows are read as data

Status: fixed
Found by: an independent tester of input files, who is a model.

## How it showed

A `Total` on top, at half-time or above an `Average` was one huge segment: 3,821 kbit/s for 2,005. Two runs of counts, each with its sum, read twice as long.

## Cause

Sizes tested only their last row, and counts their last two.

## Fix

`sums.cpp` finds, in any row of both, the sum of the rows since the last sum, of all before, or of all below. Counts leave it out with a note, and sizes refuse it. A sum needs three rows that are not zero, which spares an idle start. Sizes also refuse a row that is labelled as a total or mean.

## Cost

Sizes whose row equals such a sum by chance are refused, until their segments are numbered.

## Test

`tests/cases`, case F5.
