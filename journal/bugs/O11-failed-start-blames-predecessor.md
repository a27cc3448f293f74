# O11: One failed start turns a host's power loss from `down` into `failed`

Status: fixed
Found by: an independent tester of the operator's tools, who is a model.

## How it showed

A host that had lost power found its port taken for half a second. Its whole gap became `failed`, and the run
`broken`.

## Cause

The supervisor passed on the last process's fault, although that process had never been an incarnation.

## Fix

As for R14: a host records its own end, and only once it has its data directory and its port.

## Cost

None.

## Test

`tests/cases`, case O11. `ProgressRecord.TellsHowItsProcessEnded`.
