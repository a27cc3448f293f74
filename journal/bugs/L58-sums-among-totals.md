# L58: A row of running totals that catches up near either end is dropped as a summary

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

Two missed polls were refused with a false cause, and `skips` then invented an outage. Release 0.4.0 read the file.

## Cause

Sums were looked for among the differences of totals.

## Fix

They no longer are. J244 has the same fault in plain counts.

## Cost

None.

## Test

`tests/cases`, case L58.
