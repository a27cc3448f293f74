# V260: Fixed bearers take a mode that is closed to the layer

Status: fixed
Found by: an independent tester, a model.

## How it showed

A layer got 10,125 packets, and `simulate` called its own settings damaged. No release had this.

## Cause

The rival bearers ignored the rule of V115.

## Fix

They take only open modes.

## Cost

None.

## Test

Case V260.
