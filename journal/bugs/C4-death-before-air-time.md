# C4: A host that dies just before air time leaves the run `incomplete` for ever

Status: fixed
Found by: an independent tester of the core under load, who is a model.

## How it showed

It was killed while `run` waited for a spare, and came back 3 s into the run. 1,440 outcomes stayed
unreported.

## Cause

It wrote its first record only once it knew the time, so its successor had nobody to name.

## Fix

It enrols in `progress` as soon as it has the settings. The same process never chains to that enrolment, since
it may have come to a wiped disk in mid-run.

## Cost

One more small write for each run.

## Test

`tests/cases`, case C4. `Lineage.AHostThatDiesBeforeAirTimeCanBeNamed`.
