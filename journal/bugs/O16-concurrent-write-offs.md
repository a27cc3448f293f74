# O16: Write-offs that are given at the same time are forgotten

Status: fixed
Found by: an independent tester of the operator's tools, who is a model.

## How it showed
Four `report --write-off` commands at once each printed a verdict, and in 19 of 20 tries some host was not written off afterwards.

## Cause
The file was read, merged and replaced with no lock.

## Fix
A `flock` on the run's directory is held from the read to the rename.

## Cost
None.

## Test
`tests/cases`, case O16. `RunDirectory.WriteOffsThatComeAtOnceAreAllKept`.
