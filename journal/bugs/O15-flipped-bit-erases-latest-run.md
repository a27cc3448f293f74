# O15: One flipped bit on one collector makes all three erase the latest run

Status: fixed
Found by: an independent tester of the operator's tools, who is a model.

## How it showed
A flip in the time of the last entry of `collected-runs` made that run the oldest. The collector told its peers, and all three erased it.

## Cause
The file had no checksum, and the earliest time for a run won.

## Fix
The file that replaced it holds only the ids of expired runs: no time, no order, and no run that is to be kept. A damaged id is a random
64-bit number, and names no run. So it needs no checksum. A file that cannot be read is passed over. See [One list of whole runs](../decisions/whole-runs.md).

## Cost
None.

## Test
`tests/cases`, case O15, which now flips a bit of the new file. `Collectors.ForgetOnlyRunsThatHaveExpired`.
