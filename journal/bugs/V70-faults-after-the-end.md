# V70: Faults after the run's end count as tried

Status: fixed
Found by: an independent tester, a model.

## How it showed

The last deadline was at 5 s, and `run` waited until 9 s for a host. Kills of both towers at 8 s struck, and the `kept` verdict counted them as tried.

## Cause

The drill went on for as long as `run` waited for reports.

## Fix

No fault is ordered from the last deadline on.

## Cost

None.

## Test

`tests/cases`, case V70.
