# H17: With short segments, the first segment of a long pause is `missed`

Status: fixed
Found by: an independent tester of the hosts and the feed, who is a model.

## How it showed

With segments of 50 ms, twelve pauses gave about 150 misses.

## Cause

A pause was dated from when a sleeper should have woken, which can be after a whole turn.

## Fix

It is dated from when the host last ran.

## Cost

A pause may seem up to 50 ms longer than it was.

## Test

`tests/cases`, case H17. The case is the test: the fault needs a real stop signal.
