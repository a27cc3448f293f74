# T312: An operator with an older `cluster.toml` loses moved nodes once the cluster restarts

Status: fixed
Found by: an independent tester, a model.

## How it showed

Both towers moved, and the nodes restarted with new files. With the old file `status` exited 4, and `stop` stopped nothing.

## Cause

The operator ignored entries with no moves, since its own address might be a tunnel. A restart resets that count.

## Fix

Where the two differ, it dials both, and goes where the node answers. Its own wins if both do.
While the node itself is dead, it still looks for that node's supervisor at its own address.

## Cost

Up to two handshakes for each such node.

## Test

`Registries.ShowAnOperatorTheWayUntilItsOwnAnswers`.
