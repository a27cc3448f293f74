# O31: A tower that was known by name and has moved can never reach the store

Status: fixed
Found by: an independent tester of the operator's tools, who is a model.

## How it showed

Both towers got new addresses in `cluster.toml`, as that file allows. No run could start. Release 0.4.0 served one.

## Cause

The fix of [S10](S10-host-keys-in-etcd.md). etcd permitted the nodes' names and their present addresses, but a certificate also has the
address that its node had at `init`.

## Fix

etcd's client port now excludes names instead: the collectors', and those of all 20,000 hosts that a cluster may have.
Excluding only the hosts in `cluster.toml` would let in one that was struck from it. The peer port still lists whom it
permits, since a member cannot move. Leaving the address out of a tower's certificate would not have helped existing keys.

## Cost

A certificate of about 280 kB in each member's memory. What it adds to a handshake was not measured.

## Test

`tests/cases`, case O31. Case S10 and `StoreRoles` show that hosts and collectors still stay out.
