# J15: `run` and `simulate` replace a user's own `plans.db-wal` in `--out`

Status: fixed
Found by: an independent tester of the fixes, who is a model, as a lead from reading the code.

## How it showed

A file called `plans.db-wal`, or the like, was deleted from a directory that held no run.

## Cause

The check for a taken directory knew the databases, and not the files that SQLite keeps beside them.

## Fix

One list of those endings, `-journal` among them, serves both the check and the clearing up after a start that was cut
short.

## Cost

None.

## Test

`RunDirectory.LeavesFilesAloneThatSQLiteWouldTakeForItsOwn`.
