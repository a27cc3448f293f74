# N30: With `variation`, a sweep's interval is 900 times as wide as that of `simulate`

Status: fixed
Found by: an independent tester of the planner's figures, who is a model.

## How it showed

A feasible point with no miss had a lower limit of 93.6% in a sweep, and of 99.993% in `simulate`.

## Cause

N22's fix took the flag of best effort to mean that a peak may fail all, and a sweep sets that flag for every point.

## Fix

A sweep simulates a feasible point without the flag. And the allowance for a peak is now no more than the largest possible sizes
would lose in the stored plan's packets, so `--best-effort` at a roomy budget gets none either. See [N32](N32-interval-and-shed-peaks.md).

## Cost

None.

## Test

`tests/cases`, case N30, and `RareMisses.APeakCostsWhatAPlanMayLetItAndNothingWhereTheLargestFits`.
