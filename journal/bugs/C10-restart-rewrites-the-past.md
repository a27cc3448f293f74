# C10: A restarted host can replace acknowledged outcomes with layer 0

Status: fixed
Found by: an independent tester of the core under load, who is a model.

## How it showed

A host restarted, and was paused while its first answer about the time was on its way. It then reported 200
outcomes from before its own start as `feed`, and the merge preferred them to the acknowledged ones.

## Cause

The first segment came from the lower bound on run time, which that one slow answer had left 5 s behind.

## Fix

A host does not begin while its clock is in doubt, for up to 2 s awake. And it never begins below the segment
that its disk or a feed parent says its predecessor had reached. Taking the upper bound was rejected: it would
have called the same 5 s `down`.

## Cost

A host whose round trips stay above 0.5 s begins 2 s later. It could play nothing anyway.

## Test

`tests/cases`, case C10. `HostRunTest.AnAnswerThatWasHeldUpDoesNotPutItsFirstSegmentInThePast` and
`NorDoesItEverReportWhatItsPredecessorDid`.
