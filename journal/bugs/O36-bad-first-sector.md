# O36: A database whose first sector is unreadable is never set aside

Status: fixed
Found by: an independent tester of the operator's tools, who is a model.

## How it showed

With `EIO` in the first sector of its ledger a member never started. A collector was never ready, and a fetch mended no such file.

## Cause

SQLite reports a bad sector as corruption only within a statement. It reads the header while it opens the file, and there
the same error stays one of input and output, which we took for a passing fault of the machine.

## Fix

SQLite's own code for a bad sector now means damage wherever it comes. That one place serves every database.

## Cost

None.

## Test

`tests/cases`, case O36.
