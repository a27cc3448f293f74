# L32: Other packed times are refused, and the offered key turns 1% loss into 93%

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

Whole files with times such as `260304145859` or `145859000` were said to skip 40 rows each minute. Release 0.4.0 read
them.

## Cause

The fix of B4 knew three lengths of a packed time. It was one more special case.

## Fix

A time is now taken from a cell's last digits, whatever stands before or between them. [The page on
clocks](../decisions/clocks-in-tables.md) has the method and its trials.

## Cost

None.

## Test

`tests/cases`, case L32, and `Traces.HoweverATimeIsWrittenItShowsAnOutageAndNothingElse`.
