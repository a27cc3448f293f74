# V185: One member's full disk keeps the whole store down after a restart

Status: fixed
Found by: an independent tester, who is a model.

## How it showed

The members were stopped, one's disk filled, and they were started again. That one exited twice a second, the others waited for it, and `status` called it out of reach.

## Cause

A rebuild needs all three ledgers. A member opened its own only for writing, and could give it only through its own etcd, whose files take 128 MB.

## Fix

A member that has a ledger stays up on a failing disk, and names that as its obstacle. If the other two wait, it copies the ledger into memory, signs their generation, and *lends* the ledger: it takes its turns through another member's etcd.
It confirms nothing meanwhile. Once they vote it starts over, and joins when it has room. A member whose etcd has failed three starts lends too, in every other attempt.

All three still sign, and every ledger is still a source. The lender's disk stays at its old generation, like that of any member that lags.

## Cost

Memory for the ledger while it is lent. If every member's etcd fails, an attempt to lend can delay their return by 5 s. A ledger that is damaged, or has never voted, is not lent.

## Test

Case V185, in which the full member has the only copy of a run's plans.
