# V195: `watch --out seat.h264` writes a video of 2 ms

Status: fixed
Found by: an independent tester, a model.

## How it showed

4 s of video played at 90,000 frames a second.

## Cause

A bare stream has no time for each frame, and only the time base was left.

## Fix

It is refused by its first bytes, under any name, since it cannot hold frames at uneven times.

## Cost

None.

## Test

Case V195.
