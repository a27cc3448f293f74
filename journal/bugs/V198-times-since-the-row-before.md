# V198: A column of times since the row before hides an outage

Status: fixed
Found by: an independent tester, a model.

## How it showed

Beside `frame.time_delta`, 5 s without rows went unnoticed: 368 losses for 618.

## Cause

A column that does not rise was no clock.

## Fix

One that is headed as a difference, and mostly holds the interval, is summed up into a clock.

## Cost

Such a file now needs `skips`.

## Test

Case V198.
