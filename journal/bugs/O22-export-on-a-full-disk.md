# O22: On a full disk, `export` says that a sound run is damaged input

Status: fixed
Found by: an independent tester of the operator's tools, who is a model.

## How it showed
A copy of a run without its `-shm` files gave no rows and status 2 once its disk was full.

## Cause
SQLite could not make the log's index, and the reader took every failure of a store for damage.

## Fix
A reader that cannot make the index keeps it in memory, as in a read-only directory. It would have found one if another process had the file
open. So the run is read whole.

## Cost
Other failures of the machine, such as too many open files, still pass a store over, with a note that names them.

## Test
`tests/cases`, case O22.

## What is left

[KA36](KA36-too-many-open-files.md).
