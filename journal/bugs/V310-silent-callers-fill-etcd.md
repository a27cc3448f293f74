# V310: Silent connections to etcd's port shut the operator out of the store

Status: open
Found by: a model's test of 1033be44.

## How it shows

Members may open 512 files, and 400 connections that send nothing go to each one's port for etcd's clients. `report --list` and `stop` then exit 4, while `status` exits 0.
The run on air goes on unharmed. Promises: D148, and so D136 and D137.

## Cause

etcd serves that port itself. It keeps no room for callers with keys, and seems to set no time limit on a handshake. `status` passes over a store that does not answer it.

## Why it is open

No fix was tried, for lack of time. The operator could go through the members' relay, as towers do, once that allows it deletions and compaction.

## Test

Case V310, which is expected to fail.
