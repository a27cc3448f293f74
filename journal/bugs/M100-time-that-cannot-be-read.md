# M100: An outage vanishes beside times that cannot be read

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

Beside G-NetTrack's `2026.03.14_15.02.00`, release 0.5.0 passed a log that lacks 30 s. L31 and L56 had added that spelling and
some others, but any further one still passed in silence.

## Cause

A column that could not be read was taken to be no clock.

## Fix

A column that is headed as a time is read, or refused with its first unreadable cell. See [replay by time](../decisions/replay-by-time.md).

## Cost

Such a column needs `"!none"` in `where`.

## Test

`ReplayByTime.ATimeIsReadOrRefusedButNeverPassedOver`.
