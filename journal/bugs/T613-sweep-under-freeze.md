# T613: The manual misdescribes the columns of a frozen sweep

Status: fixed
Found by: an independent tester, a model.

## How it showed

At one point `risk` was 1 in `sweep` and 0 in `plan`, though the manual said that they mean the same.

## Cause

A sweep gives the figures on the true channels, which `plan` has under `with_bursts`.

## Fix

Those are the figures that hold, and programs read them, so the manual was corrected.

## Cost

None.

## Test

None is new, since the program did not change.
