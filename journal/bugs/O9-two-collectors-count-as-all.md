# O9: A fetch that got none of a run calls it collected, if a collector was replaced

Status: fixed
Found by: an independent tester of the operator's tools, who is a model.

## How it showed
One collector had missed a run, one had a new disk, and the third was away. A fetch got nothing, and noted the run as collected.

## Cause
Any two collectors counted as all. That holds only while neither has lost its disk.

## Fix
A copy that is not whole counts only if all three have answered, and it never lets the reports go. See [One list of whole runs](../decisions/whole-runs.md).

## Cost
While a collector is away, a run that hosts still owe cannot be collected. If it has over 5,000 plans, `run` starts one more and then refuses.

## Test
`tests/cases`, case O9. `Collectors.TheOperatorHasAllOnlyOnceTwoHaveSpokenAndItsDiskHasWhatTheyHold`.
