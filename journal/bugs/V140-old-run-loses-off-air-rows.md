# V140: A run that 0.6.0 stored loses its `off_air` rows

Status: fixed
Found by: an independent tester, a model.

## How it showed

Every node was killed 3.5 s into a run of 0.6.0. That release exports 28 rows, and 4b9f771e only 20. Both say `incomplete`.

## Cause

The new rule of V22 was put under a test for formats after 0.5.0's.

## Fix

It applies only to formats after 0.6.0's.

## Cost

None.

## Test

`tests/compat`, the run `0.6.0/power-cut`.
