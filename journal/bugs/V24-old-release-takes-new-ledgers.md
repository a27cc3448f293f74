# V24: Release 0.6.0 takes the new members' directories, and dies over and over

Status: fixed
Found by: an independent tester, a model.

## How it showed

On 1e83ae28, a run's plans were dropped to make room. Back on 0.6.0, the members ended every few seconds with "a record of deletion is damaged".

## Cause

The fix of T403 added a key to the store, and no format rose.

## Fix

That of [T501](T501-rollback-drops-reports.md), at the same cost: 0.6.0 refuses the directories by their label.

## Test

`test_a_run_is_fetched_whole_from_upgraded_nodes` in `tests/compat` checks every label.
