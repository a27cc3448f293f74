# N32: With `shed_peaks` and `variation`, the interval leaves out the mean in half of the runs

Status: fixed
Found by: an independent tester of the planner's figures, who is a model.

## How it showed

A seed that drew no peak gave 99.96% to 100%. Other seeds shed, and the mean was 99.62%. 16 intervals of 30 left it out.

## Cause

N22's fix held that a plan fits its sizes or is refused. With `shed_peaks` it is neither.

## Fix

The lower limit allows for peaks that the run did not meet, as it does for a fade. What one may cost is the least of two bounds:

| Bound | Is |
|---|---|
| What another seed's plan may let a segment fail | What `plan_for` leaves by default; with `shed_peaks` the run's whole allowance; with best effort, everything |
| What the largest possible sizes would lose in the stored plan's packets | Nearly nothing at a roomy budget |

1 interval of 30 now misses.

N22 had used a variance of 1 / (segments + 1) for best effort. That reaches down by 1.96 peaks, and a run meets none in 14% of the
seeds where 1.96 are usual. Wilson's limit for whole clumps reaches 3.84. Planning the largest sizes anew would be tighter than
either bound, but a verdict would then take as long as a plan.

## Cost

Intervals of runs with `variation` are wider: for 30 segments with no miss, down to 99.94% by default and 99.5% with `shed_peaks`.

## Test

`tests/cases`, case N32, and `RareMisses.APeakCostsWhatAPlanMayLetItAndNothingWhereTheLargestFits`.
