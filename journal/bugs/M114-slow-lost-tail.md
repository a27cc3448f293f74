# M114: The lost end of a walk is replayed too fast

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

A sender slowed from 200 packets a second to 50, and its last packets were lost. With `sent`, that outage had a third of its length.

## Cause

After the last row, each packet lasted `interval_ms`.

## Fix

Those packets keep the last pace that held for 128 packets, if it is slower than the interval.

## Cost

If the sender got faster again unseen, the plan comes out too large.

## Test

`tests/cases`, case M114.
