# KA36: With too many open files, a sound run passes for bad input

Status: fixed
Found by: a model's reading of the journal and the manual of c1d3c1c7.

## How it showed

- The fix of [O22](O22-export-on-a-full-disk.md) left this.
- Figures: with a limit of 4 or 5 files, `export` passes the store over, says that 24 outcomes have no row, and exits 2.

## Cause

A reader passed a store over for any failure, and a file that could not be opened was bad input.

## Fix

A lack of descriptors or memory is now a failure of its own kind. No reader passes over it, and the command exits with 4.

## Cost

None.

## Test

`tests/cases`, case KA36.
