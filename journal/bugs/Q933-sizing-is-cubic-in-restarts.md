# Q933: Sizing's time grows with the cube of the restarts

Status: fixed
Found by: an independent tester, a model, at e09af1e2.

With 10,000 restarts, which is the limit, `run` said nothing for 45 to 56 s.

## Cause

For every pair of hosts' restarts, it counted the back end's between them.

## Fix

What a stretch of restarts needs is a term for its end less one for its start, so one pass finds the worst. A refusal now names the worst stretch, and not the first that was too dense.

## Test

`Sizing.FindsTheWorstOfManyRestartsInOnePass`.
