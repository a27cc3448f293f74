# S1: A member that rejoins erases every record that the running store lacks

Status: fixed
Found by: an independent tester of the store, who is a model.

## How it showed

The members were started once on empty directories, and then moved back to their own disks one at a time. No disk was
lost, yet 0 of 8 plans were left on any of them.

## Cause

A member made its ledger equal to etcd by deleting the difference. A deletion left no trace, so it could not tell a
deleted run from one that the generation never had.

## Fix

Deleting a run now writes a record of that, and a ledger deletes only what such a record covers. Everything else flows
both ways, at a join and every 2 s after it. Where both sides have a value, etcd's stands and the ledger's is kept under
`unsettled/`.

Order matters. Deletions are shared first, and each offer is conditional on no deletion having come since, or a run that
is being deleted could be half put back. A run's own key goes last, so that no tower meets a run without its plans. The
key is held back if it would take the air from a run begun in this generation. [Records of
deletion](../decisions/records-of-deletion.md) has the options.

One case is left. If all three restart while such a key is held back, the rebuild takes it, and a run still on air is
replaced. That takes empty disks, a clock that went back, and a rebuild, and loses no record.

## Cost

About 60 bytes for each deleted run, for good. A steady member makes three counts every 2 s instead of one. Neither was
timed.

## Test

`tests/cases`, case S1. `LedgerSyncTest`: `AMemberThatJoinsGivesTheStoreAllThatItLacks`,
`AMemberThatJoinsKeepsAValueThatTheStoreOverrules`, `ARunFromAnOldDiskTakesTheAirFromNoneAndIsBackWithTheNext` and
`ADeletionThatNobodyRecordedIsUndone`.
