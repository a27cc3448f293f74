# M502: A host's keys open the store if a tower's machine has that host's name

Status: fixed
Found by: an independent tester of release 0.5.0, who is a model.

## How it showed

A tower's machine was called `host-1`. The keys of the node `host-1`, which ran elsewhere, could read the store.

## Cause

etcd tells roles apart by name constraints ([S10](S10-host-keys-in-etcd.md)), and a node's name and its machine's were both DNS names.

## Fix

A certificate states its role as a mail address, and the constraints go by that alone. A client demands a member's role of etcd too.
Go's constraints do not cover the subject, and leaving the machine's name out would break HTTPS clients of the metrics.

A constraint says nothing about a certificate without such a name. So a member whose own keys have none keeps the old rule, and refuses
to start where a machine's name would let a node from elsewhere in.

## Cost

A cluster with old keys and such a name needs `init` again.

## Test

`tests/cases`, case M502. The tests of `EtcdAccess`.
