# T305: `stop` fails while a scenario's faults hold two members

Status: fixed
Found by: an independent tester, who is a model.

## How it showed

It exited 4 after 30 s, and the towers aired on.

## Cause

Nothing was lifted for a command with no serial while the operator of the faults lived, and a serial needs the store.

## Fix

An order from `stop` lifts them in any case, once two collectors have stored that. A new run's order still does not
([M520](M520-refused-run-lifts-faults.md)).

## Cost

A `stop` that fails can cost a live run its `kept`.

## Test

Case T305.
