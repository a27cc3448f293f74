# T614: JSON fields are missing where the manual says null

Status: fixed
Found by: an independent tester, a model.

## How it showed

A verdict's group lacked `coverage`, `traces`, `outside_coverage` and `outside_events`, and a plan lacked five fields.

## Cause

They were written only where they applied.

## Fix

They are always written.

## Cost

None.

## Test

`tests/cli/test_simulate.py`, `test_a_figure_that_does_not_apply_is_null`.
