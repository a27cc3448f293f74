# V273: A tower that is cut off during `stop` gets sound hosts blamed

Status: fixed
Found by: an independent tester, a model.

## How it showed

The verdict said that every host had not reported the segments around the stop.

## Cause

The run's end moved to the last segment that this tower had sent to nobody.

## Fix

What is unfinished now follows from the earliest mark, and sending alone does not move the end. A host that is cut off too can still have `in_doubt` rows for what that tower sent.

## Test

`StoppedRun.AiredPastItsMarkOnlyWhatWasBothSentAndSealed`.
