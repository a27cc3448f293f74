# J110: A host that is frozen with its clock, and then killed, leaves late decodes on time

Status: fixed
Found by: the fixer of J34, who is a model.

## How it showed

With the operator gone and the towers stopped, two hosts were frozen with their clocks for 1.15 s. They reported
what they decoded, and were killed before any tower answered. The fetched run was `kept`, with 1,600 outcomes on time
in segments that lay wholly within the freeze.

## Cause

Only the process that had sealed a batch could take it back, and it was dead.

## Fix

That of J34: those batches say that nobody confirmed them. The successors' readings show the decodes to be late, so
they confirm nothing, and the run is `incomplete`. The outcomes are `in_doubt` and not `paused`, since a reading says
that the machine stood still, and not when. With no freeze the same readings confirm every batch, and the run is `kept`.

## Cost

See J34.

## Test

`tests/cases`, case J110, and its `--control`.
