# V320: A name with a blank and an empty cell shift a table's columns

Status: fixed
Found by: a model's test of 1033be44.

## How it showed

In a table that is separated by blanks, the row `East 20  1.5` under `seat  SINR  CQI` read as 20 dB. The plan had 26 slots for a need of 310.
A date and time in one column did the same.

## Cause

Only a row's number of cells was checked. The name makes one too many, and the empty cell one too few.

## Fix

A row is refused if a word before the column has one blank after it, and the other lines show that the row may have an empty cell:

- The table is aligned, and the row's cell stands left of the column's gutter.
- Single blanks part the cells, and the row has one more than another.
- The last column holds words, and the row has a number there.

The last two are weaker, so they pass over a word that begins with a digit, or that a number such as 12.5 follows. Quotes settle each.

Refusing every word before a whole number, or every row that ends in a blank, would refuse a public log whose rows all end in `5C422503D 18 -94 `.
The first try asked only whether a row ends in a blank, and missed 96 of 500 generated tables. Counting its blanks, and also trying the gutters
without the headings, misses 6. Those and the rows with no mark are [V365](V365-empty-cell-that-leaves-no-mark.md).

## Cost

Of 1,000 generated sound tables, 3 are refused: their headings were padded, and a ragged row's cell fell just under one.
A blank-separated table of 900,000 rows takes 1.5 s to plan for 0.8.

## Test

`tests/cases`, case V320. `TableShape.ANameWithABlankHidesNoEmptyCell` and `TableShape.BlanksWithOneReadingAreRead`.
