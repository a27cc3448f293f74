# F10: `fit` says that its model agrees, and the model's plan breaks on the trace

Status: fixed
Found by: an independent tester of what the product reads, who is a model.

## How it showed

With 400 ms lost every 30 s and `protect = "group"`, the model asked 200 slots and the replay 212. With a period in step
with `air`, 180 against 240. No warning was given.

## Cause

The model was tested only at `plan_for`, and a group is planned at `promise`. No model of bursts has a period, and
nothing looked for one.

## Fix

The model must also cover the replay at `promise`: it now asks 218 slots there. A first try used the margin of
`plan_for` too, and took the median fit of fades of 60 ms to 81 ms, past its test's limit of 76.

The planner's own test for a period wants the trace to repeat exactly, which 2% of stray losses defeat. So `fit` looks
for a correlation that rises again with the lag, up to 16 segments. No `loss` and `burst_ms` can be safe for a rhythm
that may meet the same slots each time, so that is a disagreement, and the replay is offered. Counts are exempt: their
replay puts losses at the rows' edges, which is a rhythm of its own making.

## Cost

Some fitted bursts are longer. The time of the search for a rhythm was not measured.

## Test

`tests/cases`, case F10, and `Fit.IsSafeAtThePromiseAsWellAsAtPlanFor`, `SaysThatARhythmIsNotLikeItsModel` and
`FindsNoRhythmInBursts`, which has 180 traces without one.
