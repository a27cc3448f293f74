# KA32: A tower's keys can change or delete committed plans

Status: open
Found by: a model's reading of the journal and the manual of c1d3c1c7. Its test is case KA32 of `tests/cases`.

- The fix of [S10](S10-host-keys-in-etcd.md) left this.
- Steps: ask etcd to delete all plans, with a tower's certificate. It accepts the order, and refuses a host's.
- Cause: etcd admits a role or refuses it, and checks no single request.
- The ledgers undo a plain deletion, such as the case's: see `LedgerSyncTest.ADeletionThatNobodyRecordedIsUndone`. A changed plan or a forged record of deletion can last.

These cures were weighed by reading. None was built.

| Cure | Against |
|---|---|
| Ledgers refuse a changed plan, and any deletion that the operator did not sign | A member that joins must take etcd's value over its own. Earlier releases' deletions are unsigned, and reach a wiped member through etcd. A tower could still begin a run, or remove etcd's members. |
| etcd's users, with passwords | Its right to write a key is also the right to overwrite and delete it. |
| etcd refuses towers, and members read runs and create plans for them | It is the only whole cure. But every commit then takes a new path, whose timeouts, turns between members and behaviour under loss must all be tried again. |
