# M520: A run that is refused has lifted the live run's faults, which then ends `kept`

Status: fixed
Found by: an independent tester of the fixes, who is a model.

## How it showed

A run paused both towers for 10 s, which breaks it. A second run was refused, since a host was dead. The first then said `kept`, and
that the pauses had cost nothing. Two frozen members in place of the dead host also cut a fault short.

## Cause

A supervisor lifted its faults for any run that asked ([B6](B6-faults-keep-the-next-run-out.md)). The trial that should have come first
([M501](M501-failed-start-ends-the-live-run.md)) was skipped, since no tower could say that it was on air. Nor does a trial ask the store.

## Fix

For a run with no serial, a supervisor lifts faults only once the link of their own operator has closed. A struck node also counts as a
sign of a run on air, so the trial takes place.

A stricter trial alone was not enough: it cannot try the struck nodes themselves.

## Cost

A run that needs a struck node waits for the fault's end, or for the other `run` to be interrupted. Its refusal says so.

## Test

`tests/cases`, case M520.
