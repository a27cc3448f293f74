# S522: A plan's figures ignored that a crowd may meet just the peaks

Status: fixed
Found by: a reviewer of streams and moves, who is a model, before any release had them.

## How it showed

4,500 phones joined a group of 300 for the ten largest of 100 segments. With fixed packets, `plan` gave the group 99.48% and a risk of 7e-11.
It reached 96.5%. No smallest budget was too small, since each segment keeps the promise by itself.

## Cause

Each size counted by its share of the segments, and not of the group's outcomes.

## Fix

A prediction weighs the sizes anew for each group, by its `Attendance`. The search does not, so no plan changes.

A first try read the weights from the scenario's moves. But a planned event is planned as a run that repeats its segments, in which a move
comes at the wrong time and only once. That gave 16.4% for a true 22.5%. So each part of a run is now told whom it serves.

## Test

`tests/cli/test_crowd_figures.py`: `test_the_plan_knows_that_a_crowd_meets_the_peaks`.
