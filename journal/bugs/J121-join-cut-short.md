# J121: A join that is cut short gives a confirmed plan the rank of an old one

Status: fixed
Found by: the model that worked on K7, from that bug's journal page.

## How it showed

A member died after it had copied a confirmed plan, and before it took the generation's number. The other two copies were
then lost, and one old disk came back with a value that was never confirmed. The rebuild left the segment undecided. With an
older disk under the joiner it would have chosen the wrong value.

## Cause

A ledger had one generation for all its records, which was untrue while it joined. And a ledger with no generation yet was
left out of a rebuild, whatever it had copied.

## Fix

Until a ledger equals its etcd, each record that it copies comes with a note of the generation, in the same transaction.
A dispute ranks a value by its note. The notes go in the transaction that sets the ledger's number.

They are ordinary records under `origin/`, so they have checksums, are salvaged, and need no new format. A note names the
value's hash, so one that a salvage digs up is still true. Joining in one transaction was the other way. It would keep a
rescue from saving anything, and a member from confirming during a [long rebuild](K6-long-rebuild.md).

## Cost

A join writes a second, small row for each record that it lacks. Its time was not measured.

## Test

`tests/cases`, case J121. `StoreTest.AValueFromAJoinThatWasCutShortRanksByItsOwnGeneration`.
