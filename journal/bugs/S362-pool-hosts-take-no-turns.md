# S362: Hosts of a pool that share a machine do not take turns

Status: fixed
Found by: reading, by a model that had not written this part.

## How it showed

Each such host takes all the machine's cores for its own, so too many receivers play at once. Their cohorts can then miss a short margin in a crowd that `run` has accepted.

## Cause

A host counted those that `cluster.toml` lists at its address, and a pool has no addresses there.

## Fix

Each host holds a name among the abstract sockets, which says which cores it has. It counts the names that are like its own.

The registry's addresses would also count hosts that are pinned to other cores, and too many waves waste most of a segment. The dealer knows the machines, but would need a new field in the stored settings.

## Cost

Hosts in containers with networks of their own still counted as separate machines. So [S480](S480-containers-take-no-turns.md) replaced this with the dealer's count.

## Test

`test_hosts_of_a_pool_take_turns_if_they_share_a_core`.
