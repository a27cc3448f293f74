# V183: A lost host is charged with segments that its stopped run never aired

Status: fixed
Found by: an independent tester, a model.

## How it showed

A run of 60 s was stopped at 10 s, and a host was written off. A group then had 307 of 931 outcomes, where the truth was 307 of 307. With all hosts written off, the run was `broken`.

## Cause

The tally and the faults' costs knew nothing of the recorded end.

## Fix

No write-off and no fault covers a segment whose deadline may not have come by the end. What those lack stays unreported, so the run stays `incomplete`.

## Cost

The end is known to one frame, so one segment that was due may be spared too. A run with no recorded end, such as a local one that was interrupted, is written off to its full length as before.

## Test

`StoppedRun.ChargesALostHostOnlyWithWhatWasDue` and `StoppedRun.StaysIncompleteWhenEveryHostIsWrittenOff`.
