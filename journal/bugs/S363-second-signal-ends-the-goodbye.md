# S363: A second SIGTERM ends a host before its goodbye

Status: fixed
Found by: reading, by a model that had not written this part.

## How it showed

A host that is signalled twice delivers neither its last batches nor its goodbye, so its loss leaves segments in doubt. That is usual: a shutdown signals every process, and the supervisor passes its own signal on.

## Cause

Every request to end stopped the loop, also while the host was leaving.

## Fix

It runs the loop again until it has left, or its 2 s are up.

## Test

`tests/cases`, case S363.
