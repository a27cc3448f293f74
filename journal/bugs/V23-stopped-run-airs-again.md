# V23: A run goes back on air after `stop` has succeeded

Status: open
Found by: an independent tester, who is a model. Its test is case V23 of `tests/cases`.

- Harm: a stopped run is sent again, until the store is back or its plans run out. Promise: D137.
- Steps: end the cluster as soon as `stop` exits 0, and start the towers before the store.
- Figures: about 600 slots air. It showed in 2 of 13 tries on plain disks, and in 3 of 3 with syncs of 300 ms. A tower that was down during `stop` did
  the same, which the case does not cover.
- Cause, on 1e83ae28: `stop` waits only for a serial that the tower holds in memory. The old run leaves its disk once the blank run's plan is
  committed.
- Fix (not tried): sync the new settings first, and let `stop` wait for that.
