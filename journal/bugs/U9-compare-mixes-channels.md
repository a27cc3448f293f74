# U9: `--compare --assume-independent` mixes two sets of channels

Status: fixed
Found by: an independent tester of a user's real work, who is a model.

## How it showed

Simulcast was said to win from an overhead of 1.46. It is 0.67 on the true channels, and 0.79 on the believed
ones.

## Cause

The layers were planned for the believed channels, and three rivals for the true ones. `--freeze` did the
same.

## Fix

Every approach is planned for the believed channels. Its bitrate and worst phone are then found on the true
ones.

## Cost

None.

## Test

`tests/cases`, case U9, and `Comparison.FindsEverySmallestBudgetOnTheChannelsThatThePlannerWasToldOf`.
