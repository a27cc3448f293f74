# V6: A `kept` run whose hosts all said goodbye is never collected

Status: open
Found by: an independent tester, who is a model. Its test is case V6 of `tests/cases`.

- Harm: it stays on the cluster, which the fix of T407 left. By reading, a fetch after the next run has begun frees it.
- Steps: SIGTERM to every host before the last segment. `run` says that it "may still be on air", and four later runs do not expire it.
- Cause (by reading): `read_back` learns that a run has reached its end only from a host's batch of the last segment.
- Fix (not tried): a tower's record of that segment would do.
