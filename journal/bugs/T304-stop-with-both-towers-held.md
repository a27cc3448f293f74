# T304: `stop` exits 0 but lifts nothing while a scenario's faults hold both towers

Status: fixed
Found by: an independent tester, who is a model.

## How it showed

It printed no run, the towers stayed paused, and later faults struck.

## Cause

With no tower to wait for, it ended before its claim was written. Only towers were asked for the run.

## Fix

It waits for the answer of each supervisor within reach, and then for the towers that it woke. If no tower answers at first, the store names
the run.

## Cost

It takes 1.5 s longer if a supervisor is missing. With no tower in reach it may name a run that had just ended by itself.

## Test

Case T304.
