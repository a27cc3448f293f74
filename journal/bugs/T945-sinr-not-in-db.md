# T945: A SINR that is said not to be in dB is read as dB

Status: fixed
Found by: an independent tester, a model.

## How it showed

`SINR (linear)` gave 311 slots for 2,270.

## Cause

Nothing read the column's label.

## Fix

A label that names a ratio, dBm, steps or a scale is refused. It goes by a list of words, since any other word may be the name of a cell or a run.

## Cost

None.

## Test

`tests/cases`, case T945.
