# L65: With a narrow counter and `sent`, an outage across a join is cut in two

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

An outage of 25 s was replayed as 14.8 s.

## Cause

The turns that `sent` shows went to the longest gap between a piece's own rows, or to its end. A gap of over half a turn
at the join passed for a restart.

## Fix

The gap at the join competes with the others. With `sent`, it may be any part of a narrow turn.

## Cost

None.

## Test

`tests/cases`, case L65.
