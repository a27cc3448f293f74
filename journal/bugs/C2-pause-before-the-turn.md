# C2: A pause that ends just before a block does is charged to the phones

Status: fixed
Found by: an independent tester of the core under load, who is a model.

## How it showed

With a deadline of 200 ms, a pause that ended 70 ms before the block cost up to 49,223 misses.

## Cause

A pause counted only in the turn, although the crowd is sized to decode all through the block.

## Fix

For a pause, the turn is at least 1 s long, or a frame if that is less. A long pause also claims its late
slots, as in H2. Making it a whole frame was tried: with segments of 6 s, brief pauses then excused every
segment of a run. Misses after a pause earlier in such a frame are `in_doubt`.

## Cost

Under a short deadline, any pause that is noticed now excuses one segment, as it does by default.

## Test

`tests/cases`, case C2. The judge's turn follows.
