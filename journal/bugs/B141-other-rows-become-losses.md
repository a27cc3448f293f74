# B141: Other rows before and after the stream become lost packets

Status: fixed
Found by: an independent tester of the recent fixes, who is a model.

## How it showed

A capture without a filter read as 650 lost for 300. The fix of L35 made this.

## Cause

Three rows without a number, inside a gap, were enough to prove that such rows stand for packets.

## Fix

They must be as many as the numbers that are missing, within a tenth.

## Cost

None.

## Test

`tests/cases`, case B141.
