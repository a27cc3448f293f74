# W6: With many groups, a mean bitrate marked `exact` is 18% too high, and the plan is 13% worse

Status: fixed
Found by: an independent tester of a user's real work, who is a model.

## How it showed

40 groups with `loss = [0, 0.5]` were predicted 2,062 kbit/s and got 1,744. As one group, the same crowd got
2,000.

## Cause

The integral over a range stopped at 6 points, whatever its doubt, and went straight across a cliff. The plan
was steered by two seats of each group, the same two in all.

## Fix

The integral goes on until its doubt is small. If 48 points are not enough, the figure is marked `sampled`.
With over four groups, each takes its seats out of step with the others, so that together they span the range.
The 40 groups are now predicted 2,000 kbit/s, and get it.

## Cost

Predictions for many groups take more points. It was not timed apart.

## Test

`tests/cases`, case W6, and `GroupMean.TheBitrateIsRightWithManyGroupsAndIsThatOfTheJudgedPhones`. No test
holds the plan's own bitrate.
