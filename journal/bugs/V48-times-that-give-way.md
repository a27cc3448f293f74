# V48: Times that contradict `interval_ms` are still ignored

Status: fixed
Found by: an independent tester, a model.

## How it showed

`burst_ms` was 57 for 2,349.

## Cause

The fix of T942 spared a column of `skips`, any step within 10% of one that RTP could have, and a step of exactly 1.

## Fix

`skips` spares nothing, and nor does a step of 1 in seconds since 1970.

At first any `timestamp` within 1.5% of RTP's step passed, so one in ms that was 8, 16, 48 or 90 times too slow did too. Now only its heading says that a
column is RTP's, as `rtp.timestamp` does.

## Cost

A clock in a unit of its own needs `ticks` in its heading.

## Test

`tests/cases`, case V48.
