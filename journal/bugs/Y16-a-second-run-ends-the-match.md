# Y16: A second user's `run` ends the match on air

Status: fixed
Found by: a model's independent check of 491e7f72.

- Showed: two users ran on one cluster. The later run took the air without asking, and the earlier ended `incomplete`, in three tries of three.
- Cause: the store's latest run is the cluster's run, and nothing asked whether the one before had ended.
- Fix: without `--replace`, `run` exits with status 4 before any trial. It names the run, its owner and its end.
- Who holds the air: a tower's run that is under way, or one that is stored while its operator is linked to that tower. So an operator
  that dies before air time blocks nobody, and no lease can expire too soon. While faults hold the towers, the members and hosts say.
  If faults hold every node, their supervisors still know the run's end, though not its owner.
- The race: `run` reads the store's last serial, waits until a tower has that run, and looks at it. The store then takes the new run
  only if no other has come since. The loser looks again, and finds the winner.
- Not built: a lease in etcd. Its keys do not outlast a rebuild of the store, and a run on air has no operator that could renew it.
- What is left: if no tower takes the last stored run within 6 s, it counts as one that they cannot read. Otherwise a damaged record would lock
  everybody out. A run that has yet to begin can be replaced in that case, but never one on air. [KB28](KB28-waiting-run-is-replaced.md) has since ended that.
- Cost: one more read of the store, and up to 2 s just after a tower has restarted and has yet to find the time.
- Test: case Y16, `AirHolder.*` and `StoreClientTest.OneRunAloneBeginsRightAfterAnother`.
