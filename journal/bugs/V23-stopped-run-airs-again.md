# V23: A run goes back on air after `stop` has succeeded

Status: fixed
Found by: an independent tester, who is a model.

## How it showed

- Harm: a stopped run is sent again, until the store is back or its plans run out. Promise: D137.
- Steps: end the cluster as soon as `stop` exits 0, and start the towers before the store.
- Figures: about 600 slots air. It showed in 2 of 13 tries on plain disks, and in 3 of 3 with syncs of 300 ms. A tower that was down during `stop` did
  the same, which the case does not cover.

## Cause

`stop` waited for a serial that the tower held only in memory. The old run left its disk once the blank run's plan was committed.

## Fix

A tower now puts each new run on its disk at once, in place of the old one. It gives a blank run's serial only after that, or once a failing disk has at least lost the old plans.

## Cost

`stop` waits for one sync of each tower, and fails if a tower's disk hangs. A tower that was down during `stop`, and then reaches no node that knows of it, still airs the plans on its disk.
It cannot tell that from an outage of the store, which it must ride out. Those plans end `plan_ahead` segments after it went down.

## Test

`tests/cases`, case V23.

A tower that missed the stop is [V222](V222-tower-misses-a-stop.md).
