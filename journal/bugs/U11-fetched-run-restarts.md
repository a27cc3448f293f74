# U11: A fetched run says that no node restarted

Status: fixed
Found by: an independent tester of a user's real work, who is a model.

## How it showed

A run with one restart had `node_restarts` 0 once it was fetched into a new directory.

## Cause

Only the operator's `log.json` has the count. A missing or damaged log was read as an empty one, and its 0 was printed.

## Fix

Without a sound log, `node_restarts` and `restarts` are null, and the terminal and the page say "unknown". The hosts' records could give the hosts'
restarts, but not those of other nodes, so they would be a wrong count again.

## Cost

Programs that read those two fields must allow for null. `receiver_restarts` is always a number.

## Test

`tests/cases`, case U11. `KnowsTheNodesRestartsOnlyFromALog` in `verdict_test.cpp`, and `test_a_run_with_no_log_does_not_count_its_restarts`.
`ReadsTheUnionOfTheStoresAndCountsEachCopyOnce` has no log, and now reads its one restart from `receiver_restarts`.
