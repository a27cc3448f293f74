# K2: A stall of the machine excuses every phone, with no fault logged

Status: open
Found by: a reader of the project's own manual and journal, who is a model.

## How it showed

All of a run's processes were stopped for 0.6 s. Every phone was `paused` in a segment, and the run's events
were empty.

## Cause

Each host measures its own pause, truly, but the operator keeps no such watch and logs nothing.

## Fix

Not fixed. The phones did stand still, and the verdict's first line says that nobody was present. Making their
misses `in_doubt` was rejected, since a pause of all hosts is one fault and must be settled. What is left is
to have `run` keep a `PauseWatch`, and log a stall as an event.

## Cost

None.

## Test

`tests/bugs`, case K2. It is expected to fail.
