# Z2: One cell of a case could kill another cell's node

Status: fixed
Found by: CI at 4fcd93f4, in case V223.

## How it showed

In the cell `dead-spares-left-run`, the supervisor of `store-3` ended without a word, so `stop` found no store.

## Cause

The harness added each new process to one list, and returned that list's last. Cells start their clusters on several threads, so one could get another's process, and kill it at its own end.
The times fit: `store-3` last wrote at 07.5 s and was missed from 08 s, and another cell of the first six had killed its cluster by 08.4 s. We did not reproduce the race.

## Fix

`start` returns the process that it made. No limit, timing, workload or seed changed, and the product had no part in it.
