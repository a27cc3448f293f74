# B71: A trace under shared fades takes many minutes to plan when sizes vary

Status: fixed
Found by: the planner's audit, in its first full run after the fix of J41, which caused it.

## How it showed

`Audit/Motley/4` has 116 segments of varying sizes, on a trace under shared fades. We stopped it after 1,000 s.

## Cause

`FadedSweep` asked whether it could afford the sample of one size, and then took one for each size, in each certificate.
Its estimate also left out the drawing of each path's luck, which was 85% of the time in small blocks.

## Fix

The limit now holds for all of the run's sizes together, and counts the draws. Above it the proof decides alone, which is sound but loose.
The test now takes 298 s.

We first made only the draws cheaper, with a table in place of a binary search. Their share fell to between 12% and 24% in two later profiles, and a
plan of measured-venue stayed the same to the byte. But the test had still not ended after 450 s, so that was not the cause.

## Cost

A run of over about 60 different sizes, on a trace under shared fades, gets the loose proof and so needs more slots. J41 has how many.

## Test

`Audit/Motley/4` and `Audit/MotleyWithoutShedding/4`, which must end within the unit tests' time limit.

[V233](V233-strict-promise-on-a-faded-trace.md), [V234](V234-slow-fading-with-a-line-of-sight.md) and [V235](V235-many-sizes-on-a-faded-trace.md) are left over.
