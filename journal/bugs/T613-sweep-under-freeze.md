# T613: The manual misdescribes the columns of a frozen sweep

Status: fixed
Found by: an independent tester, a model.

## How it showed

At one point `risk` was 1 in `sweep` and 0 in `plan`, though the manual said that they mean the same.

## Cause

A sweep gives the figures on the true channels, which `plan` has under `with_bursts`.

## Fix

Those are the figures that hold, and programs read them, so the manual was corrected.

We weighed changing the program again. If `sweep` took `plan`'s meaning, `risk` would be the same at every point of a sweep over loss, and a program that
reads it would get 0 where phones fail for certain. If `plan` took `sweep`'s, its `risk` would contradict its own `feasible` and `min_budget`. Neither figure is false.

## Cost

None.

## Test

`tests/cli/test_sweep.py`, `test_a_frozen_sweep_predicts_as_plan_does_for_the_true_channels`, holds the program to the manual. Earlier releases pass it too.
