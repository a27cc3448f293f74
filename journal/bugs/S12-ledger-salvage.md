# S12: Three flipped bits in three different records lose the whole store

Status: fixed
Found by: an independent tester of the store, who is a model.

## How it showed

With one bit flipped in each ledger, each in another plan, the store came back with 0 of 8 plans.

## Cause

One bad checksum set a whole ledger aside, and nothing read it again.

## Fix

Every record of the damaged file that passes its checksum goes into the new ledger. The generation is written last, so a
crash repeats the salvage. A generation that is damaged counts as the oldest, and not as none: a ledger with none is no
source of a rebuild.

The first version went through SQLite. It read a copy whose first page was that of a new ledger, and halved each range
of rows that failed. That passed the same tests, but could not get below a lost inner page or past a break in the log.
It gave way to the collectors' search of the raw bytes, which needs no tree. That search also finds deleted rows, so the
records of deletion are applied after it. A log that breaks off before a synced commit now counts as damage. It used to
rewind the ledger in silence, in 41 of a tester's 49 trials.

## Cost

Each start reads the log once more. Not timed.

## Test

`tests/cases`, case S12. `LedgerTest`, whose tests of damage now demand the records where they demanded an empty ledger,
and `LedgerSyncTest.DamageInEveryLedgerCostsNoRecordThatOneHasWhole`.
