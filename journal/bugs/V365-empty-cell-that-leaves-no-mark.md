# V365: A name with a blank can hide an empty cell that left no mark

Status: open
Found by: a model's test of 1033be44.

## How it showed

The lines `seat SINR CQI`, `North 21.5 14` and `East 20 1.5` give the second seat 20 dB. If it is "East 20" with no CQI, the plan has 26 slots for a need of 310.
So it is if the empty cell leaves a blank, as in `East 20 1.5 `, or if the last column otherwise holds words.
A decimal comma between commas does the like: `1,12,5` under `id,SINR,note` reads as 12 dB, which is off by under 1 dB.

## Cause

The file is byte for byte that of a seat "East" with 20 dB.

## Fix

None is possible for that file: any reading is wrong for one of the two, and a refusal meets every table with a name before a whole number.
[V320](V320-name-with-a-blank.md) refuses the rows whose alignment shows the second reading. It needs gutters that run through all rows.
So it can also miss a padded table in which a cell overflows, or whose headings stand aside while no row is padded after the name's first word.
Where cells are not flush with their headings, as in centred columns, or one blank parts the columns and rows have two such shifts, it misses the shifts of [V400](V400-empty-cell-before-the-reading.md) and [V401](V401-cell-that-begins-with-a-number.md).

Counting a row's blanks caught the first variant above, but refused padded logs ([V321](V321-padded-log-is-refused.md)).
Doubting a number in a last column of words caught the second, but refused names of digits ([V322](V322-names-of-digits-are-refused.md)). Both are in 608dc9c5.

## Cost

A plan can come out too small. Quotes around such names, or another separator, avoid it.

## Test

`tests/cases`, case V365, which is expected to fail.
