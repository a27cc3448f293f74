# J42: The worst phone's bound is false where sizes keep in step with a moving phase

Status: fixed
Found by: the fixer of N7, who is a model, by reading. Another built the case.

## How it showed

Steps of 2 s, segments of 1 s, and large and small segments by turns, with `shed_peaks`. The bound was 94.2%, and the worst
phone got 11,068 of 12,000, which is 92.2%.

## Cause

The certificate held a phone's phase fixed. Here it moves by half a step with each segment. Across two steps a large segment fails
more often, and a small one less, so at any fixed phase the two nearly cancel. Some phones have only the large ones across two.

## Fix

Where the phase moves and sizes vary, each pick of the sample stands for one real segment, and is judged in every stretch of phases. As
a phone's start goes round the step, the picks change their stretches one at a time. So every start gets a sum and a margin,
and the worst counts if it is above the worst fixed phase. The case's bound is now 92.0%.

We turned down two others without building them. Each size at its own worst phase is simple, but the highest of 72 noisy figures is far
too high for thousands of sizes. An even grid of blurred phases loses a whole block whose slots lie close together in phase.

## Cost

Such a run's certificate samples the phases twice. At a `plan_for` of 0.925 the case needs 27 slots for 20, and `plan` takes 13 s of CPU
for about 9. A refusal of it had not made its offers after 40 s. Nothing changes with constant sizes, or where a segment is a whole
number of steps.

## Test

`tests/cases`, case J42, and `phase_walk_test.cpp`.
