# T507: After the last block, `stop` lifts no fault and does not end `run`

Status: fixed
Found by: an independent tester, who is a model.

## How it showed

A kill outlasted its run. `stop` exited 0, the host stayed down, and `run` used all of `--wait`.

## Cause

`stop` returned at once if no tower was on air. `run` looked for a stop only before it began to wait for reports.

## Fix

`stop` always has the faults lifted, and waits for that. A stop shortens a wait that is under way.

## Cost

None.

## Test

Case T507.
