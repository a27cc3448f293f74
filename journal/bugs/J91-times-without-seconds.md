# J91: Times of hours and minutes are taken for receivers in turn

Status: fixed
Found by: a developer who was mending B7, who is a model.

## How it showed

Rows a second apart, timed as `14:58` as a spreadsheet may save them, were refused as standing still.

## Cause

A time with one colon was always read as minutes and seconds, so it did not agree with `interval_ms`.

## Fix

Such a time may also agree as hours and minutes.

## Cost

Beside it, only an outage of most of a minute shows.

## Test

`Traces.ATickMayHoldTwoRowsOrAMinute`.
