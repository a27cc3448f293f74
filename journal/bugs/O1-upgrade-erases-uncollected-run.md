# O1: After an upgrade, a run that is listed as not collected loses all its reports

Status: fixed
Found by: an independent tester of the operator's tools, who is a model.

## How it showed
Four runs after an upgrade from 0.3.0, the old run was listed as not collected, and all 160 of its outcomes were gone.

## Cause
The collectors had a list of their own, which that release had filled. The store's knew nothing of it.

## Fix
Collectors no longer choose. They erase what an operator has read as expired from the store's list, and drop their old file. See [One list of whole runs](../decisions/whole-runs.md).

## Cost
The reports of runs that 0.4.0 collected stay on the collectors until one more fetch finds them whole.

## Test
`test_a_run_that_only_the_old_collectors_call_collected_outlasts_four_more` in `tests/compat`, which starts from the stored data
directories of 0.3.0. The test after it does the like for 0.4.0.
