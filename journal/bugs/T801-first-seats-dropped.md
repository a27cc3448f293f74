# T801: The first seats of a walk are dropped

Status: fixed
Found by: an independent tester, who is a model.

## How it showed

With a column by number and `N/A` in early rows, a walk needed 0.43 MHz for 4.64.

## Cause

The data began at the first two rows running that had a number. All above passed for titles.

## Fix

The data reaches up over each row of its width that has no word where numbers belong. `+2` and `2 dB` are values. A title with a value in the asked column is refused, which costs such a file the naming of its heading. One that begins with a word above numbered rows is still a title.

## Test

`tests/core/scenario/tables/shape_test.cpp`, `GeneratedWalksKeepEverySeat`.
