# M116: The segment that is offered for a carrier's period changes the video's bitrate

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

With `layer_packets = [40]`, the offer `segment_ms=2560 with budget=76` turned 320 kbit/s into 125, and the plan then fitted.

## Cause

The offer did not say that the video's sizes and the coding are for one segment.

## Fix

It says to cut the video to that length, and names those keys.

## Cost

None.

## Test

`tests/core/scenario/schema/air_test.cpp`, `ThatASegmentWouldCutAreRefusedWithSegmentsThatHoldThem`.
