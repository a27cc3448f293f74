# KA32: A tower's keys can change or delete committed plans

Status: open
Found by: a model's reading of the journal and the manual of c1d3c1c7. Its test is case KA32 of `tests/cases`.

- The fix of [S10](S10-host-keys-in-etcd.md) left this.
- Steps: ask etcd to delete all plans, with a tower's certificate. It accepts the order, and refuses a host's.
- Cause: etcd admits a role or refuses it, and checks no single request.
- Fix (not tried): Let the ledgers refuse a changed plan, and any deletion that the operator did not sign.
