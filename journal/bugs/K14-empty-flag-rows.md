# K14: Blank rows in a column of flags vanish, so 10% loss reads as none

Status: fixed
Found by: an independent reader of the journal and the manual, who is a model.

## How it showed

With 3,046 of 30,000 rows blank for lost, `0-is-lost` read no loss. The smallest budget was 40, and 51 with zeros.

## Cause

The table dropped empty rows before any reader saw them.

## Fix

The table counts them. Flags and counts refuse those that may be losses, and the new key `empty` says what they are. Refusing every empty row would
turn away double spacing, which a CSV writer on Windows makes, and blocks that are set apart. So the file's own spacing is taken off first, and
one or two pass unless the flags are all alike or the empty rows are scattered.

## Cost

A trace has one more key.

## Test

`tests/cases`, case K14, and `Traces.EmptyRowsThatMayBeLossesNeedTheKey`.
