# S6: A run counts as collected while it is still on air

Status: fixed
Found by: an independent tester of the store, who is a model.

## How it showed
A run whose plans were all committed was fetched early, with 80 of 1,600 outcomes. It was listed as collected for good, and deleted
four runs later. A tester of reports found the same, as R9.

## Cause
The note meant "all that two collectors held at some moment", and lapsed only if the run gained a plan.

## Fix
A run expires only once a directory has had it whole. One that hosts still owe is collected only if it has left the air and all three
collectors have answered, and even then its reports stay. See [One list of whole runs](../decisions/whole-runs.md).

## Cost
Runs that never become whole stay on the cluster until they are written off, or, in the store, until room is needed. The store has new keys.

## Test
`tests/cases`, cases S6 and R9. `test_a_run_that_a_host_still_owes_stays_until_that_is_written_off`, `KeptRuns.*`, and
`StoreClientTest.ACopyOfItsPlansDoesNotMakeARunCollected`.
