# V132: A reboot hides a kill for lack of memory if the memory ran out within a second

Status: open
Found by: a model's check of the changed case J212.

## How it showed

This is the first history of J212, with no shortage beforehand. The gap is `down`, and the run `kept`.

## Cause

Nothing of ours runs between the kill and the reboot.

## Fix

None is possible: see the proof in [J212](J212-memory-kill-then-reboot.md).

## Cost

None.

## Test

`tests/cases`, case V132, which is expected to fail.
