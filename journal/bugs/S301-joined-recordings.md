# S301: Two joined recordings are imported at twice their bitrate

Status: fixed
Found by: an independent tester of real video, who is a model.

## How it showed

Two transport streams of 4 s were joined with `cat`. `import` made 4 segments at 151 kbit/s, where each has 78, and a budget of
184 slots instead of 45.

## Cause

The second recording's times begin again. No later key frame of the first then passed for that of a closed GOP, so all of it went
into segment 0.

## Fix

A key frame that is shown before an earlier frame gets a refusal, with the command that mends the file.

## Test

`KeyFrames.RecordingsThatWereJoinedWithTheirOwnTimesAreRefused`.
