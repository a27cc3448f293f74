# T963: Nodes on one machine share one user under systemd

Status: open
Found by: an independent tester, who is a model. Its test is case T963 of `tests/cases`.

- Harm: a host can signal a tower or member beside it, and probably read its key. Promises: D31, D150.
- Cause (by reading): `layercast@.service` has `DynamicUser=yes` and no `User=`, so systemd names every instance's user `layercast`.
- It was not reproduced under a real systemd. The case only reads the unit.
- Fix (not tried): `User=layercast-%i`.
