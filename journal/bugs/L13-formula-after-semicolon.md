# L13: A group's name can be a formula where spreadsheets split at semicolons

Status: fixed
Found by: an independent tester of the library and outputs, who is a model.

## How it showed

The name `far;=1+1;` gave a cell `=1+1` to a reader that splits at semicolons.

## Cause

Only a name's start was guarded. To such a reader, our quotes begin in mid-cell and protect nothing.

## Fix

The apostrophe goes wherever some reader may begin a cell: after a semicolon, a tab or a line break too. Blanks and quotes before the sign are skipped. `sweep.csv` shares the function.

## Cost

Such a name has one more character in CSV.

## Test

`tests/cases`, case L13.
