# B261: A tower whose lost run has the same serial as the one on air never joins it

Status: fixed
Found by: an independent tester of the store's fixes, who is a model.

## How it showed

After a run from a clock that was ahead, serials rise by one. All nodes but a tower were restored from a backup that lacked the
last run, so the next run got that run's serial. The tower returned and stayed in the lost run.

## Cause

The tower compared serials alone, so the store seemed to name its run as the latest.

## Fix

The store's answer holds the latest run's id. With another id the tower's run is in doubt, and yields to one of the same serial
that was begun in this generation.

## Cost

None. As in J220, the tower sits the run out if the store is rebuilt once more before it returns.

## Test

`tests/cases`, case B261. `StoreClientTest.SaysWhetherARunWasBegunAfterOneThatItLacks`.
