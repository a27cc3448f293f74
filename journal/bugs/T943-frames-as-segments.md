# T943: Sizes of frames are read as segments

Status: fixed
Found by: an independent tester, who is a model.

## How it showed

Frames beside a data frame's index gave 12 slots for 152.

## Cause

An unheaded index vouched for the rows, and nothing read `start` or a duration.

## Fix

Only the heading `segment` vouches. Even clocks and durations are held against `segment_ms`. Frames with neither are still not noticed.

## Test

`tests/core/scenario/tables/shape_test.cpp`, `ShowRowsThatAreNoSegments`.
