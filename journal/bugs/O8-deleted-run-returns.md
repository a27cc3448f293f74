# O8: A deleted run comes back as not collected, and empty

Status: fixed
Found by: an independent tester of the operator's tools, who is a model.

## How it showed

A member was down while a run was deleted. After a restart of all three the run was listed again, with none of its
reports.

## Cause

A rebuild took the union of the ledgers, and a deletion left no record.

## Fix

The record of deletion of [S1](S1-rejoin-erases.md). Before each of its turns at filling a generation, a member shares
its deletions with etcd, and each takes away what it covers on both sides. So it does not matter whether the stale
ledger has the first turn or the last. Deletions by 0.4.0 and earlier left no record, so those can still be undone,
once, by the rebuild that an upgrade makes.

## Cost

One more request in each turn of a rebuild, and one for each deletion that etcd lacks. Not timed.

## Test

`tests/cases`, case O8. `LedgerSyncTest.ADeletedRunStaysAwayWhicheverDiskReturnsAndHowever` and
`LedgerTest.ADeletionTakesAwayItsOwnRunAlone`.
