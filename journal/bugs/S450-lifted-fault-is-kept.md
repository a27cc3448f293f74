# S450: A run is `kept` although a refused run has lifted its faults

Status: fixed
Found by: reading, during the fix of [S230](S230-struck-node-is-woken-to-be-tried.md).

## How it showed

A run paused both towers for good, and its operator died. A second run woke them, and was refused since they lacked its video. The first played on, and was `kept`.

## Cause

Only the supervisors knew that the faults had ended early.

## Fix

A supervisor first has two collectors store that, and the verdict is then `incomplete` at best. See [Lifted faults](../decisions/lifted-faults.md).

## Test

`tests/cases`, case S450. `VerdictTest.ALiftedFaultUndoesKeptButNotBroken`.
