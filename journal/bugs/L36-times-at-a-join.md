# L36: The times are not checked across a join over midnight, after a short piece, or backwards

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

An outage of 30 s between two joined files vanished if it held midnight, or followed a piece of three rows. Pieces that
overlapped counted twice.

## Cause

The join subtracted two readings, where rows within a file go through the rule for wraps. It ignored a step back, and a
piece under five rows had no clock to hand on.

## Fix

The join hands on the column's notation and step. A step back is refused, unless the time starts from about 0 or
`restarts` is given.

The short piece still failed after that, for another reason. Each of its rows lost one packet, so a time in seconds
passed for a running total of losses. A column that is named as a time no longer can.

## Cost

Joined files whose times go back need `restarts = true`.

## Test

`tests/cases`, case L36.
