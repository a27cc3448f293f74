# O4: Fetching a late host's reports erases another run, which is still listed

Status: fixed
Found by: an independent tester of the operator's tools, who is a model.

## How it showed
Run A lacked a host. After B to E, a fetch made A whole. B was still listed, and all its 80 outcomes were gone.

## Cause
The store counted A from its first fetch, and the collectors from the one that made it whole.

## Fix
There is one list, in the store, and a run enters it when it is whole. A then takes B's place among the last four, in the listing and on
the collectors alike. Giving A the place of its first fetch would have erased it at the moment of its first whole copy. See [One list of whole runs](../decisions/whole-runs.md).

## Cost
None beyond that of [S6](S6-collected-while-on-air.md).

## Test
`tests/cases`, case O4, which passes because B is no longer listed. `test_a_run_that_a_host_still_owes_stays_until_that_is_written_off`
checks the list itself, and fetches the oldest whole run on it.
