# T803: The wrong separator gives other digits

Status: fixed
Found by: an independent tester, who is a model.

## How it showed

`2 11,8` under `Seat SINR` read as 8 dB.

## Cause

The separator with most numbers won, whatever the headings said.

## Fix

The file is refused if only another separator fits a row of headings, or leaves only values. Naming the heading settles it.

## Test

`tests/core/scenario/tables/shape_test.cpp`, `AHeadingSettlesTheSeparator`.
