# KA36: With too many open files, a sound run passes for bad input

Status: open
Found by: a model's reading of the journal and the manual of c1d3c1c7. Its test is case KA36 of `tests/cases`.

- The fix of [O22](O22-export-on-a-full-disk.md) left this.
- Figures: with a limit of 4 or 5 files, `export` passes the store over, says that 24 outcomes have no row, and exits 2.
- Fix (not tried): Exit with status 4 for any failure of the machine.
