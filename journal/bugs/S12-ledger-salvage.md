# S12: Three flipped bits in three different records lose the whole store

Status: fixed
Found by: an independent tester of the store, who is a model.

## How it showed

With one bit flipped in each ledger, each in another plan, the store came back with 0 of 8 plans.

## Cause

One bad checksum set a whole ledger aside, and nothing read it again.

## Fix

Every record of the damaged file that passes its checksum goes into the new ledger. The salvage scans the table and not
its index, and halves a range of rows that fails, so a lost page costs only its own rows. It reads a copy whose first
page is that of a new ledger, because a damaged header or list of tables would otherwise hide everything. The generation
is written last, so a crash repeats the salvage. A generation that is damaged counts as the oldest, and not as none: a
ledger with none is no source of a rebuild.

Debian's SQLite has no recovery extension, which would have been the first choice. Rows below a destroyed inner page of
the table stay out of reach, and a damaged `-wal` file still looks like a rewind. The other ledgers cover both.

## Cost

A salvage needs room for two more copies of the ledger. Not timed.

## Test

`tests/bugs`, case S12. `LedgerTest`, whose tests of damage now demand the records where they demanded an empty ledger,
and `LedgerSyncTest.DamageInEveryLedgerCostsNoRecordThatOneHasWhole`.
