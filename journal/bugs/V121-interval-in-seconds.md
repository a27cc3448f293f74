# V121: An `interval_ms` in seconds passes beside times since 1970

Status: fixed
Found by: an independent tester, a model.

## How it showed

With 0.02 for 20, times in ms since 1970 were read as µs. Every outage was a thousand times too short.

## Cause

A column without a unit takes whichever unit fits the interval.

## Fix

If it would count from 1970 in the next larger unit, it has two readings, and its heading must give the unit. `mactime` is in µs by definition.

## Cost

A clock in ms, µs or ns since a boot of 12 to 46 days ago needs its unit in the heading.

## Test

`tests/cases`, case V121.
