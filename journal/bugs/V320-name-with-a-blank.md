# V320: A name with a blank and an empty cell shift a table's columns

Status: fixed
Found by: a model's test of 1033be44.

## How it showed

In a table that is separated by blanks, the row `East 20  1.5` under `seat  SINR  CQI` read as 20 dB. The plan had 26 slots for a need of 310.
A date and time in one column did the same.

## Cause

Only a row's number of cells was checked. The name makes one too many, and the empty cell one too few.

## Fix

A row is refused if the table is aligned, the row's cell stands left of the column's gutter, and a word before it has one blank after it.
Quotes settle it. If the headings show no gutters, the rows alone may, where one of them is padded after that word's place.

Refusing every word before a whole number, or every row that ends in a blank, would refuse a public log whose rows all end in `5C422503D 18 -94 `.
Two weaker signs were tried, and refused sound logs: a row with more blanks than another ([V321](V321-padded-log-is-refused.md)), and a number in a last
column of words ([V322](V322-names-of-digits-are-refused.md)). Tables that are not aligned are [V365](V365-empty-cell-that-leaves-no-mark.md).

## Cost

A sound table is refused if its ragged rows leave such gutters by chance. V321 has the count.
A blank-separated table of 900,000 rows took 1.5 s to plan for 0.8, measured with the two weaker signs.

## Test

`tests/cases`, case V320. `TableShape.ANameWithABlankHidesNoEmptyCell` and `TableShape.BlanksWithOneReadingAreRead`.
