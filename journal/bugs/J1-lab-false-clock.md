# J1: The lab takes a word of the ring for a clock

Status: fixed
Found by: an independent tester of the core, who is a model.

## How it showed

With 200-byte packets, the judge reported early slots in segment 3 that had not happened. It took a machine that had been up for about 859 s.

## Cause

The tap took any line of the ring for a block's head if it began with the segment's number and went on with a plausible time.
The ring's first line begins with its format, 3, and goes on with the slots and the packets' size: 200 x 2^32 ns is 859 s.

## Fix

The tap works out where the frames are from the ring's shape, and reads only their heads. Skipping the first line would have
left the slots' states, which can look like a head too. The filter for plausible times is gone, so a clock that is far off now
reaches the judge.

## Cost

The tap knows more of the ring's layout.

## Test

`tests/promises/test_ring_tap.py`. The planted bugs about clocks must still be caught.
