# N403: A second `run` takes the air before the towers' last roll

Status: open
Found by: an independent tester, a model, who tried to break the fix of [Q305](Q305-second-run-ends-the-last-segment.md).

## How it showed

A host was lost, or said goodbye, 3 s before a run's end. A second user repeated `run` until it was no longer refused. The first run was then `incomplete` for good, and `kept` if nobody waited.
No segment is lost, and writing the host off settles the verdict.

## Cause

By reading, there are two. Beside an unheard host the air is held for 1 s past the last deadline. The towers take their last roll at 5.5 s, and not for a run that they have left.
And the next run does not watch a host that it has left out, so it does not wait for that one at all.

## Why it is open

[The patch](../patches/hold-the-air-for-the-last-roll.patch) holds the air until the roll, also for a host that is left out. It has not been built or run.
Beside a dead host it delays the next run by up to 5 s more. Several fault tests start a second run at just that time, and each must be checked for still striking what it means to.

## Test

`tests/cases`, case N403.
