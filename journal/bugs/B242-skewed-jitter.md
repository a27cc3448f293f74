# B242: Arrival times that jitter by half an interval are refused

Status: fixed
Found by: an independent tester of the recent fixes, who is a model.

## How it showed

A file with every row was refused, and `skips` gave 605 or 1,039 losses for 300.

## Cause

The step was the mean of the gaps near the median. Skewed jitter puts that a few percent too low, so every delay seemed
to last.

## Fix

Under such jitter, the step is the median over stretches of 128 rows, if those agree with each other.

## Cost

None measured.

## Test

`tests/cases`, case B242. `Traces.RowsThatAreMissingAtRandomShowUnderHeavyJitter`.
