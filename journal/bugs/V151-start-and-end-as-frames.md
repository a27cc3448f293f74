# V151: Sound sizes beside `start` and `end` are refused

Status: fixed
Found by: an independent tester, a model.

## How it showed

Those gave the numbers or times of each segment's first and last frame. No release had this.

## Cause

The fix of V122 took the end less the start for a length.

## Fix

The length is the step from end to end. If each start is one past the last end, they number frames.

## Cost

Times in a unit of their own still need `ticks` in the heading.

## Test

`tests/cases`, case V151.

## A design that lost

[This patch](../patches/pts-beside-sizes.patch) also took `start,end` in three usual time scales of MP4. They can pass for one another: 30 frames at 25 a second would be a segment of 1 s.
Without it, such a table needs `ticks` in its heading. Inclusive milliseconds, as `0,499`, still pass for frames, as in 0.6.0.
