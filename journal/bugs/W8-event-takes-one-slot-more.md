# W8: An event that ends at 1.6 + 0.8 s also takes the slot at 2.4 s

Status: fixed
Found by: an independent tester of a user's real work, who is a model.

## How it showed

On a channel that loses nothing, every phone missed a segment "outside events".

## Cause

The channel compared 2.4000000000000004 s with the slots' times, while the verdict rounded it to nanoseconds.

## Fix

`ChannelEvent::start()` and `end()` round once for all. The channel takes the slots' starts to the nearest nanosecond too, since those have errors of
their own.

A stored run must replay the losses that it had. Its settings lack the key `unrounded_events`, which then counts as true, and keeps the old comparison.
It is a key and not the format's number, because settings that are written anew get today's number.

## Cost

One key in the stored settings.

## Test

`tests/cases`, case W8. `AnEventTakesTheSlotAtItsStartAndNotTheOneAtItsEnd` in `crowd_channel_test.cpp`, and `KeepTheRoundingOfEventsThatTheyWereStoredWith`.
