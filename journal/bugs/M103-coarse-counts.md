# M103: `fit` prints an assumption about counts as a measurement

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

For independent losses that were logged every 10 s, it stated outages of 1.7 s. The longest was 10 ms.

## Cause

The replay makes one outage of a row's losses, and `fit` described the replay.

## Fix

`fit` also replays the losses spread evenly, and states the range of the longest outage and of `burst_ms`. Every command that reads
counts says what is assumed. The plan stays on the worse end, since both walks give the same file and the promise must hold for either.

## Cost

`fit` of counts fits twice.

## Test

`tests/cli/test_fit.py`, `test_counts_give_the_ends_that_an_outage_lies_between_and_no_measurement`.
