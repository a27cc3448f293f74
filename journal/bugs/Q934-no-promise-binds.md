# Q934: `run` fails if every group has a good signal

Status: fixed
Found by: an independent tester, a model.

## How it showed

Five Wi-Fi groups at 25 dB or more passed `plan` and `simulate`. `run` exited 4: "the planner's hint is damaged: binding: is missing".

## Cause

The planner leaves out the promises that have slack, and with five or more that can be all of them. The reader of the hint took an empty list for damage.

## Fix

That check is gone, so hints that are already stored can be read too. It costs nothing: settings have a checksum of their own.

## Test

`Hint.SurvivesHoweverManyGroupsHaveSlack`.
