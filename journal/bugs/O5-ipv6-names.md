# O5: Nodes whose name has only an IPv6 address can never be reached

Status: fixed
Found by: an independent tester of the operator's tools, who is a model.

## How it showed

Every node logged that it had started, and `run` found all out of reach.

## Cause

A node that is known by a name listened on 0.0.0.0 alone.

## Fix

It listens on `::`, with IPv4 switched on, wherever the kernel has IPv6. So do its metrics, etcd and datagrams. Looking its own name up would not do, since a machine often knows itself by another address than its peers do.

## Cost

None. A unit test that pinned 0.0.0.0 for a name now takes either wildcard.

## Test

`tests/cases`, case O5.
