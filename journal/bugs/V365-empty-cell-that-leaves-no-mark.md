# V365: A name with a blank can hide an empty cell that left no mark

Status: open
Found by: a model's test of 1033be44.

## How it showed

The lines `seat SINR CQI`, `North 21.5 14` and `East 20 1.5` give the second seat 20 dB. If it is "East 20" with no CQI, the plan has 26 slots for a need of 310.
A decimal comma between commas does the like: `1,12,5` under `id,SINR,note` reads as 12 dB, which is off by under 1 dB.

## Cause

The file is byte for byte that of a seat "East" with 20 dB.

## Fix

None is possible for that file: any reading is wrong for one of the two, and a refusal meets every table with a name before a whole number.
[V320](V320-name-with-a-blank.md) refuses the rows whose spacing or last cell shows the second reading. It needs gutters that run through all rows, or single blanks.
So it can also miss a padded table in which a cell overflows, or whose headings a `#` has pushed aside.

## Cost

A plan can come out too small. Quotes around such names, or another separator, avoid it.

## Test

`tests/cases`, case V365, which is expected to fail.
