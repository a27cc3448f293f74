# L78: Empty cells and rows that stand for lost packets vanish

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

A grid of flags with `column = "*"` and `empty = "lost"` lost an outage of 3 s, and read 148 lost for 298. A column of
flags that ends in 500 empty rows passed without `empty`, as in 0.4.0.

## Cause

A grid's rows ended at their last cell that holds anything, and its empty rows were dropped. Empty rows at a column's
ends were doubted only if all its flags were alike.

## Fix

With `empty`, a grid keeps every empty cell that was written, up to its width. More than eight empty rows at an end of a
lone column of flags need `empty`.

## Cost

Such a column with that many blank lines needs `empty = "nothing"`. With `empty`, a grid with padding around it is
refused (B342).

## Test

`tests/cases`, case L78. `Traces.EveryEmptyCellOfAGridIsWhatTheKeySays`.
