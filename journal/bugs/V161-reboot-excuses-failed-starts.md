# V161: A reboot excuses all the starts that failed before it

Status: fixed
Found by: an independent tester, a model.

## How it showed

A host's starts failed for 6 s, until a reboot cured that. The run was `kept`, and `slowest_resume` was 1. Without the reboot it was `broken`, with 7.

## Cause

The fix of [V3](V3-failed-starts-pass-for-down.md) dropped a `failed-starts` of another boot, since its instants mean nothing. But its length does.

## Fix

The length outlasts any number of reboots, until the node has run. It counts as if it had ended with this boot's first try. The file is now synced.

If the run is over by then, nothing says whether those starts failed on air. The host's mark then stands, so the gap is not `down`.

A mark alone would not do, since the process that begins voids its own.

## Cost

Starts that failed between the host's enrolment and air time can count as on air. Starts that failed after an unfinished run, and then a reboot, leave that run's gap unproven.
Each failed start waits for a sync.

## Test

`tests/cases`, case V161. `FailedStartsTest.AddUpOverRebootsUntilTheNodeHasRun`, `Lineage.AMarkThatIsUpheldDoesNotNameTheIncarnationThatThenBegins`.
