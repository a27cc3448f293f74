# R6: One wrong bit in a list of segments disables a host or a collector for good

Status: fixed
Found by: an independent tester of reports, who is a model.

## How it showed
After a flip in `writers.segments`, a host spun at 100% of a core and never opened its spool. Peers dropped a collector's links for ever.

## Cause
The list had no bound and no check. Salvage waited for a key that could never be chosen, and peers refused the range.

## Fix
A list out of bounds is damage, and so is one that differs from the rows. Salvage reads no list. A checksum on each list would have
changed the format and still have trusted the rows to be there.

## Cost
That of [O10](O10-collector-believes-its-lists.md). No format changes.

## Test
`tests/cases`, case R6. `DamagedStore.ListsAndRowsThatDisagreeAreNoticed`.
