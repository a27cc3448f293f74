# B101: A salvage digs up a plan that was overruled, and ranks it under the latest generation

Status: fixed
Found by: an independent tester of the store's fixes, who is a model.

## How it showed

A member had replaced an unconfirmed plan with the confirmed one. After a flipped bit in its log, and a wipe of another member,
the segment was undecided.

## Cause

A salvage also finds rows that were overwritten, and the last one that it found won. It then got the ledger's generation.

## Fix

Of several values under one key, a salvage keeps the one that has no copy under `unsettled/`. If that does not single one out, or a
value with such a copy still stands, the ledger ranks below all others. Reading the log's frames in another order would not help
where the damage took the newer value.

## Cost

A damaged ledger that holds the winner of a dispute loses its rank too. A salvage reads once more for each row.

## Test

`tests/cases`, case B101.
