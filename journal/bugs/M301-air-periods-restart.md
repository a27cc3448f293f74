# M301: Air periods start afresh with each segment, as no carrier's do

Status: fixed
Found by: an independent tester of a radio engineer's inputs, who is a model.

## How it showed

40 ms in every 320, with segments of 1 s, gave 16% of the time for 12.5%. The library timed packets outside the carrier's windows.

## Cause

Every frame has one timing, which begins with a window. That is a carrier's only if a segment holds a whole number of periods.

## Fix

Any other period is refused, with the nearest segment lengths that hold it and their budgets. Stored runs replay as they were
played. [Air periods](../decisions/air-periods.md) has the options.

## Cost

A scenario with such a period needs another `segment_ms`. The cases N1, N7 and F10 had periods of 80 ms in segments of 1,000. N1
and F10 now have segments of 1,200 and 1,040. With 1,200, N7's steps passed on 0.4.0, which has the bug, so it keeps its 13 windows
at a shorter period instead. All three still fail on 0.4.0.

## Test

`AirPeriods` in `tests/core/scenario/schema/air_test.cpp`. It follows every offer, and holds each slot of 20 segments against a
carrier that runs on.
