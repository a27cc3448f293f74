# B4: Times such as 141059 are refused, and the offered key invents losses

Status: fixed
Found by: an independent tester of the fixes, who is a model.

## How it showed

A whole file was refused for skipping 40 rows at each full minute. With `skips`, 1% loss read as 35%. Minutes and
seconds across a full hour were refused as going back.

## Cause

Each cell was read by itself, and digits without colons were one decimal number. Only half days and powers of two could
wrap.

## Fix

`readings.cpp` decides for the whole column. It is a packed time if every cell is a valid one, and it has a date, or a
heading of time, or passes two full minutes. A time with one colon wraps at the hour or at midnight.

## Cost

None.

## Test

`tests/cases`, case B4. `Traces.TimesWithoutColonsOrHoursAreTimes`.
