# T401: Fetching four earlier runs erases the latest

Status: fixed
Found by: an independent tester, a model.

## How it showed
A run was written off while a host was paused, and four older runs were then fetched. The collectors erased it, and acknowledged
the host's 60 late outcomes without keeping them.

## Cause
A run expired after any four runs had been whole since, whenever those had begun.

## Fix
Only runs count that both began later and were whole later. Serials alone would erase a late run at its first whole copy, as O4
found. A run that a restored store lacks has no known serial. It pushes out no other, and its note holds the highest serial until
then, so only runs that begin after the note count against it.

## Cost
Runs that are fetched out of order stay longer.

## Test
`KeptRuns.ARunCanBeFetchedUntilFourLaterOnesAreWholeInAnyOrderOfFetches` holds seeded runs, stops and fetches against a model.
`test_a_run_that_a_host_still_owes_stays_until_that_is_written_off` and `WholeRunsKeepTheOrderOfTheirNotesWhateverTheClocksSay`
demanded the bug, and now demand the opposite.
