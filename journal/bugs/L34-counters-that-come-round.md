# L34: Flags beside frame and subframe numbers are refused with a false cause

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

Logs with `sfn,subframe`, a count modulo 10,240, or `sec,usec` were said to stand still or go back. Release 0.4.0 read
them.

## Cause

A counter could wrap only at a power of two from 256 on. Any number that several rows shared was taken for receivers in
turn.

## Fix

The turn is measured from the column. A long count that begins at its own start may be several walks, and is still
refused. A counter that comes round within a minute cannot be `skips`, since it hides longer outages. Shared numbers
pass under a frame's heading, unless another column takes turns as receivers do. Only headings can tell those two
layouts apart.

## Cost

None.

## Test

`tests/cases`, case L34, and `Traces.ACounterMayComeRoundAnywhereButTwoWalksAreNoCounter`.
