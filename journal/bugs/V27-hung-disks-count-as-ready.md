# V27: `status` and `layercast_ready` call nodes ready whose disks hang

Status: fixed
Found by: an independent tester, who is a model.

## How it showed

Syncs hung on both towers. `run` exited 4, while `status` exited 0.

## Cause

A sync that never returns set no trouble.

## Fix

The trial write of [T510](T510-disk-without-inodes.md) is a trouble once it has taken 10 s.

## Cost

A hang shows only after 10 to 13 s.

## Test

Case V27.
