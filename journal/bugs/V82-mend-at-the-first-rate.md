# V82: The mending command drops frames if a video begins slowly

Status: fixed
Found by: an independent tester, a model.

## How it showed

10 s at 5 frames a second and 20 s at 30 were mended to 151 of 650 frames.

## Cause

It took the rate that FFmpeg states, which may be that of the first frames.

## Fix

It takes the rate of the busiest second, if that is higher.

## Cost

Slow parts repeat their frames. A burst within one second can still lose some.

## Test

`tests/cases`, case V82.
