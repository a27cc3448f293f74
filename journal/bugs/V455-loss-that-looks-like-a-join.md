# V455: `import` misses a transport stream's loss that looks like a join, or leaves no mark

Status: open
Found by: a model's test of the fix of [V402](V402-lost-transport-packets.md).

## How it showed

A capture that lost a whole frame just before a key frame was imported with status 0 and 74 of 75 frames. No picture was spoiled. It was 1 of 126 losses.

By reading, two more losses pass if the decoder reports nothing, and these can spoil pictures: a multiple of 16 packets of video,
and whole frames in a video of uneven rate that has as long a pause elsewhere.
A repeat of a frame's last packet passes too. That spoiled pictures in HEVC of two slices.

## Cause

The first file is that of two whole pieces that were joined, with a frame's time between them. The counter has 4 bits, so it does not show 16 lost packets.

## Fix

None is possible for the first file: a refusal would meet the joined pieces too.

## Cost

The sizes are those of the damaged video, and `watch` shows it as a player would.

## Test

`tests/cases`, case V455, which is expected to fail.
