# V151: Sound sizes beside `start` and `end` are refused

Status: fixed
Found by: an independent tester, a model.

## How it showed

Those gave the numbers or times of each segment's first and last frame. No release had this.

## Cause

The fix of V122 took the end less the start for a length.

## Fix

The length is the step from end to end. If each start is one past the last end, they number frames, unless that makes over 124 a second
and they may be milliseconds. Bare lengths may also be the pts of an MP4 file: 12,288, 12,800 or 15,360 a second.

## Cost

Times in any other unit of their own still need `ticks` in the heading, as do the frames of a faster video.
Rows of 0 to 99 ms in segments of a second still pass for frames, and so do inclusive seconds.

## Test

`tests/cases`, case V151.
