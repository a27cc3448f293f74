# B142: Where a time drops a fraction of 0, `skips` turns 16% loss into 99.8%

Status: fixed
Found by: an independent tester of the recent fixes, who is a model.

## How it showed

Python writes `14:59:00` among `14:58:59.980000`. With two outages in the file, a wrong reading prevailed. The fix of
L31 made this.

## Cause

That reading took the seconds for the fraction. Its dips passed for delays and hid both outages, so it had one misstep
against two.

## Fix

A reading that goes back more often now loses, before missteps are counted.

## Cost

None.

## Test

`tests/cases`, case B142.
