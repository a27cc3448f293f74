# T942: Times in small units are ignored

Status: fixed
Found by: an independent tester, who is a model.

## How it showed

Rows 100 ms apart were replayed at 10 ms: 108 slots for 132.

## Cause

The unit was guessed from the interval that it should check.

## Fix

The unit comes from the heading, or from the size of a time since 1970. A bare time that fits no unit is refused, unless it counts by ones. A first version knew only RTP's rate for video, and refused those for sound. One unit test had ranges that stepped by 2 for 20 ms; they now step by 20.

## Test

`tests/core/scenario/tables/shape_test.cpp`, `ContradictTheIntervalInAnyUnit`.
