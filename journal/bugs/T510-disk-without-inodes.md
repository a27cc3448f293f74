# T510: `status` and `layercast_ready` call a host ready whose disk takes no new file

Status: fixed
Found by: an independent tester, who is a model.

## How it showed

A disk was out of inodes. `status` exited 0, and `run` 4.

## Cause

Only free bytes were looked at, while `run` writes a file.

## Fix

`DiskWatch` makes the same write every 3 s on every node. Its failure is a trouble, and so is a sync of over 10 s. The file has no name, so
a copy of the directory never meets it.

## Cost

A thread for each node, and a sync every 3 s. `status` can be that much behind.

## Test

Case T510.
