# V133: One pytest can delete the folder of another that is running

Status: fixed
Found by: a run of CI.

## How it showed

In CI at 773f661b, the directory of a `simulate` vanished as it ran, and `test_a_points_run_is_the_one_that_simulate_stores` failed.
Pytest left a `garbage-` folder dated to that minute.

## Cause

All pytests of a user share one root. Each deletes the numbered folders there that have no lock, and CTest runs sixteen at once.
By reading, one that has deleted a folder then removes the lock at that path, which may by then be a newcomer's.

## Fix

CTest gives each pytest a new folder of its own, which is removed if it passes.

## Cost

None.

## Test

None forces the race. No pytest looks at another's folder any more.
