# KB3: Restoring backups from the middle of a run airs it again after `stop`

Status: open
Found by: a model's reading of e09af1e2.

## Cause

The towers, the store and the hosts hold the blank run which `stop` leaves. If they all go back to before it, the towers take the stopped run for the current one.

## Why it is open

The collectors have a tower's mark of the end, and towers could ask for it. If every node is restored, nothing is left of the stop, and no rule can help. It was not tried. With only the towers and the store restored, the run stayed off air.

## Test

`tests/cases`, case KB3, which is expected to fail.
