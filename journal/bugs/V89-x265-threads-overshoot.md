# V89: x265 with its usual threads overshoots `ladder`'s limit

Status: fixed
Found by: an independent tester, a model.

## How it showed

For 5,992 bytes in 200 ms, the largest segment had up to 8,206. Segments of 1 s and higher rates fitted.

## Cause

With several frame threads, x265 does not hold a buffer of 7 kbit.

## Fix

`ladder` always names `pools=none:frame-threads=1`, with which it fitted. So it did with `pools=2`, but larger pools were not tried.
A margin in the rate would have no bound behind it.

## Cost

x265 then encodes on one core.

## Test

Case V89.
