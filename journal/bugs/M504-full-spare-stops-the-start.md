# M504: One tower's full disk stops the start, though its death would not

Status: fixed
Found by: an independent tester of release 0.5.0, who is a model.

## How it showed

`run` named the disk and exited with status 4. It started once that tower was killed.

## Cause

Any obstacle but a member's ended a run. The fix of J221 had left towers out, guessing that theirs are mistakes in the run.

## Fix

An obstacle ends a run only if more nodes of its role have one than the role can spare. A mistake in the run hinders both towers.

## Cost

If one tower is hindered and the other dead, the refusal comes only after `--wait`.

## Test

`SoundCluster.StartsWithOneHinderedTowerButNotWithTwo`.
