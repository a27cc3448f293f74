# KA32: A tower's keys can change or delete committed plans

Status: fixed
Found by: a model's reading of the journal and the manual of c1d3c1c7.

## How it showed

etcd took an order to delete all plans from a tower's certificate. The fix of [S10](S10-host-keys-in-etcd.md) had left that.
The ledgers undo a plain deletion, but a changed plan or a forged record of deletion would last.

## Cause

etcd admits a role or refuses it, and checks no single request.

## Fix

etcd admits no tower. A tower sends its transactions over the links that it already had to the ledgers, and a member passes them on to its own etcd.
It lets through reads, and plans under their own keys. Each plan must be on condition that its key is absent, the generation is open, and no ledger has yet to fill it in.

| Other cure, weighed by reading | Against |
|---|---|
| Ledgers refuse a changed plan, and any deletion that the operator did not sign | A member that joins must take etcd's value over its own. Earlier releases' deletions are unsigned. A tower could still begin a run, or remove etcd's members. |
| etcd's users, with passwords | Its right to write a key is also the right to overwrite and delete it. |

## Cost

One more hop within the member's machine, where each plan is parsed once more, and up to eight threads on a member. With 18% of loss, case B103 passed 8 times of 8.

A tower can still give any plan to a segment that has none, which is its job.

## Test

Case KA32, and `StoreRoles.ATowerCanAddPlansAndChangeNothing`.

Three tests demanded that etcd admit towers, and now demand that it refuse them: case M502, `StoreRoles` and `EtcdAccess`. M502 now gives its misleading names to the members' machines.
