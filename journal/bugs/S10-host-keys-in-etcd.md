# S10: Any host's keys can delete or change the store

Status: fixed
Found by: an independent tester of the store, who is a model.

## How it showed

One request with a host's keys deleted every plan, and the ledgers followed. A tester of misuse found the same, as X1.

## Cause

Both of etcd's ports trusted the cluster's one authority. A member also told its state to any role.

## Fix

Each port now trusts a copy of the authority's certificate with name constraints: members, towers and the operator for
clients, and members for peers. A trust anchor's own signature is never checked, so a member can make that copy at each
start without the authority's key, which no longer exists. Existing keys work, and the refusal is etcd's own, in the
handshake. Clients now check the member's name as well as its address.

These were weighed by reading, and not built:

| Option | Why not |
|---|---|
| A second authority | Every cluster would need new keys. |
| etcd's users and roles | Its JSON gateway does not take the user from the certificate. |
| Its flags for an allowed name | 3.4 takes one name, and each node has its own. |
| A list of revoked certificates | A member does not know the other nodes' serial numbers. |
| A proxy in the member, with etcd on a Unix socket | The socket breaks copies of the data directory, or leaks in a temporary one. |

Constraints cover every DNS name in a certificate, so the machines' host names are allowed too. If a member's machine is
itself called `host-1`, the keys of the node `host-1` can pass. The manual says so. Towers and the operator may still
write any key.

## Cost

None in format or keys. One signature for each port at each start of etcd.

## Test

`tests/cases`, cases S10 and X1. `StoreRoles` has the table of roles against ports and services.

## What is left

[KA32](KA32-tower-deletes-plans.md).
