# G5: After Ctrl-C, a host that was dead throughout cost "Nothing"

Status: fixed
Found by: an independent tester of the pages, who is a model.

## How it showed

A run was interrupted while a killed host was down. The kill had no cost, and all unreported outcomes went to "No known fault".

## Cause

A fault was charged with unreported outcomes only if it outlasted the planned end, and this run never got there.

## Fix

The run's reports tell how far it got. A fault that outlasted that is charged with its host's unreported outcomes up to there. What never went on
air is still no fault's doing.

Writing the time of the interrupt to the log was rejected: a `run` that is killed writes none, and stored runs have none.

## Cost

None.

## Test

`AFaultThatOutlastsARunThatEndedEarlyHoldsUpWhatWasAired` in `tests/results/tally/fault_costs_test.cpp`.
