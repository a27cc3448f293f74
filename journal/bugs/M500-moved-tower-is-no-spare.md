# M500: A tower that has moved is no spare, and nobody is told

Status: fixed
Found by: an independent tester of release 0.5.0, who is a model.

## How it showed

A tower got a new address in every `cluster.toml`, and `run` found all nodes ready. The other tower's death then broke the run.

## Cause

A node reads the file once. The running hosts dialled the old address, and readiness did not ask which layout a node had.

## Fix

At first a node's status had a digest of each role's addresses. One that differed from the others about a role that it must find was not
ready. That left M530, and [the registry](../decisions/registry.md) has replaced it.

| Option | Why not |
|---|---|
| One digest of the whole file | Every move would restart the store. |
| The operator's file is the right one | An operator may reach the nodes through tunnels. Its file only breaks the tie. |
| Refuse links between different layouts | A file that is edited on air would split the cluster at the next restart. |
| Nodes follow the file as it changes | That is worth having, but a machine whose file was forgotten still needs this check. |

## Cost

After a move, towers and hosts had to be restarted before the next run. Case O37 cut a host off by giving it a wrong layout, and
now refuses its calls instead.

## Test

`tests/cases`, cases M500 and M500b.
