# B3: Marks of two values switch the guard off

Status: fixed
Found by: an independent tester of the fixes, who is a model.

## How it showed

A tenth of the rows had a round trip of -1 or 0, or of about 1000, or a strength of -127. Each file read as losing
nothing.

## Cause

Only the one extreme value was tried as a mark, and the second mark counted as a measurement right beside it.

## Fix

Every boundary between two values is tried, from either end. What lies beyond it is marks if it is only 0, -1 and -2, or
a tight crowd far from the rest, or a minority that piles up well beyond the tail. A first try only asked that the crowd
be narrow beside the gap, and refused an ordinary column with two ranges. It must also be narrower than the rest.

## Cost

More files are asked about. `where` leaves out one value at a time, so rows with marks of many values must be removed by
hand. A mark among the measurements cannot be told from them.

## Test

`tests/cases`, case B3. `Traces.MarksMayHaveSeveralValues`.
