# S305: `explain` hides a cut, and a refusal gives a cap that does not hold

Status: fixed
Found by: an independent tester of real video, who is a model.

## How it showed

`explain` said "it has every layer" of a segment that had lost 38% of its bytes to the cap. A refusal of 150 slots ended with
"The encoder's cap: 197 slots".

## Cause

`explain` did not know of the cap. The cap never falls below what `keep_bytes` allows, whatever the budget is.

## Fix

`explain` gives the share that the segment keeps. A plan whose cap is held up by `keep_bytes` says which budget that cap needs.

## Test

`tests/cli/test_cap.py`, the tests of every output and of `keep_bytes`.
