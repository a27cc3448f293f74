# O7: Ctrl-C on a local run drops the plans of its last segments

Status: fixed
Found by: an independent tester of the operator's tools, who is a model.

## How it showed
With segments of 100 ms, 6 of 67 reported segments had no plan after a SIGINT, and could not be explained.

## Cause
Plans are copied every 5 s, and the last round was skipped after a stop. A local run's store ends with it.

## Fix
The last round is made after a stop too, for 2 s at most.

## Cost
Ctrl-C takes up to 2 s longer if the store does not answer, and 1 s more for the request under way.

## Test
`tests/cases`, case O7.
