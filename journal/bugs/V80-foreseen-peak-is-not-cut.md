# V80: With `shed_peaks`, `cut_to_fit` leaves a foreseen peak uncut

Status: fixed
Found by: an independent tester, a model.

## How it showed

25,000 + 320,000 bytes came back unchanged, and `encode` sent 1 of 2 promised layers. With one byte more they were cut, and both were sent.

## Cause

The fix of [T605](T605-cut-to-fit-throws.md) took the run's certificate for that of each foreseen segment.
With `shed_peaks` it holds only for the mean. No release had this.

## Fix

Where a run keeps only its mean, the plan that a foreseen segment really gets is certified by itself. A certificate for another plan of those
sizes would not do, since `encode` sends them as a tower does.

## Cost

One certificate for each such call. A foreseen segment whose plan misses `plan_for` loses at least 1% of its bytes.

## Test

Case V80.
