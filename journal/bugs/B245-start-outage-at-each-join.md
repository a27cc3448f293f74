# B245: An outage at a walk's start is copied to every join

Status: fixed
Found by: an independent tester of the recent fixes, who is a model.

## How it showed

With `joined` and `sent`, 90 lost packets became 360 in four pieces.

## Cause

The first piece put what it lacked at its end. The next piece had those numbers, but left them out as an overlap, and so
lacked as many itself.

## Fix

Numbers that arrive in the next piece refute that guess, and the losses move to the walk's start. This does not apply
with `first`, or where the piece may hide a turn.

## Cost

None.

## Test

`tests/cases`, case B245.
