# J340: Sizes headed `bandwidth1`, `L1 K` or `L1 (1000s)` are read as bytes

Status: fixed
Found by: an earlier tester of the readers, who is a model, and who left it as a lead.

## How it showed

The table was planned with status 0, as 0.4.0 planned it too, at a bitrate that was wrong by the unit.

## Cause

These words were not among the other units. `L1 K` also has the same words as `base4K`, once letters are parted from
digits.

## Fix

Thousands are looked for in the heading as written. A bandwidth or throughput is refused unless it is a low, middle or
high one, which names a layer, or is said to be in bytes. No arithmetic shows a unit, so the list can never be whole.
Admitting only known headings would refuse tables that 0.4.0 documents.

## Cost

A layer in bytes that has such a heading must be renamed.

## Test

`SizesTable.ThousandsAndBandwidthsAreNoBytes`.
