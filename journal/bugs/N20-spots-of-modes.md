# N20: Where modes have different numbers of spots, `min_budget` breaks the promise

Status: fixed
Found by: an independent tester of the planner's figures, who is a model.

## How it showed

With 7 spots in one mode and 5 in another, the accepted budget gave 98.76% for a promise of 99%.

## Cause

The phones were cut into as many equal kinds as the mode with most spots had. The worst of 5 spots so weighed a seventh.

## Fix

They are cut at every trace's own edges. The worst phones, the means and the verdict's interval all use that one list.

## Cost

Up to the sum of the modes' spots are certified, where it was the largest of them. The example rose from 179 to 181
slots.

## Test

`tests/cases`, case N20, and `GroupMean.WeighsEachModesSpotsEquallyHoweverManyTheOthersHave`.
