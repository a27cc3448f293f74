# O21: A long run on air cannot be replaced, however often it is fetched

Status: fixed
Found by: an independent tester of the operator's tools, who is a model.

## How it showed
With segments of 20 ms, `run` refused for 5,651 plans that nobody had collected, although a directory had 5,572 of them.

## Cause
A fetch left no note at all if the store had gained a plan since the copy, which a run of short segments always has.

## Fix
It then notes how many it has. That note lets no data go: see [One list of whole runs](../decisions/whole-runs.md).

## Cost
None.

## Test
`tests/cases`, case O21.
