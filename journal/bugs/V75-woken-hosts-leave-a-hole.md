# V75: Hosts whose faults the next run lifts can leave a few segments of the earlier run unreported

Status: open
Found by: an independent tester, a model.

## How it showed

Faults killed all nodes, and their `run` was killed. A new run lifted them. One or two segments within the hosts' gap had no rows, 2 times of 3.

## Cause

Not found. Perhaps the run's end is marked too early.

## Fix

None was tried.

## Cost

None.

## Test

`tests/cases`, case V75, which is expected to fail.
