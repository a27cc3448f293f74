# Q107: A host that runs twice under one name never gets a guest

Status: fixed
Found by: an independent tester, a model, at e09af1e2.

One of two hosts ran on a second machine too. When the other was killed, its phones were `down` for nine segments, although both processes idled.

## Cause

Their beats alternated, and each change of incarnation began the host's probation anew.

## Fix

Orders already went only to a host's newest link. A decider now hears only that link too. Previews still count from any. The other process's room goes unused.

## Test

`Dispatching.GivesGuestsToAHostThatRunsTwice`.
