# P4: A host that is cut off or paused just after a restart counts as present

Status: fixed
Found by: an independent tester of the promises, who is a model.

## How it showed

A host restarted, heard one node, and was cut off for 7 s before it had the time. 1,680 outcomes were `feed`.

## Cause

Its log of contacts began only with the run time, and its watch for pauses with the settings.

## Fix

Both begin with the process, in `ContactWatch`. The time before the start counts as time away too.

## Cost

A host looks at its clock 20 times a second while it waits for its first run.

## Test

`tests/cases`, case P4. `ContactLogTest.AHostThatIsCutOffSoonAfterItsStartClaimsTheCut`.
