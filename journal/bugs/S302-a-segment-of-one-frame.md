# S302: A video of only key frames gains a segment

Status: fixed
Found by: an independent tester of real video, who is a model.

## How it showed

Four seconds of ProRes became five segments, the last of one frame. The mean bitrate was a fifth too low.

## Cause

A cut may be a frame early, and the last frame of a whole segment is that.

## Fix

No cut is sought once the rest of the video fits in the segment.

## Test

`KeyFrames.TheLastFrameOfAWholeSegmentBeginsNoOther`.
