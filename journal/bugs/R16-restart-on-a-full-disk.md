# R16: A collector that restarts on a full disk serves nothing

Status: fixed
Found by: an independent tester of reports, who is a model.

## How it showed
With full disks the collectors gave all 1,600 outcomes of a run. Restarted, they gave none.

## Cause
Opening always commits, to sync what a killed process left. The services started only after that.

## Fix
If a file cannot be opened for writing, the archive syncs it, verifies it, and serves it read-only. It tries to write twice a second.
Dropping the commit alone would not do, by reading: SQLite rebuilds the log's index file at the first opening, which needs room too.
So this opening keeps that index in memory.

## Cost
A file that is damaged on a full disk is still not served, since salvage needs room for a copy.

## Test
`tests/cases`, case R16. `Collectors.OneThatStartsOnAFullDiskServesWhatItHasAndStoresWhenThereIsRoom`.
