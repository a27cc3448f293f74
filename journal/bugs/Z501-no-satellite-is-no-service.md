# Z501: Seats with no GPS signal are taken for seats with no service

Status: fixed
Found by: a model's test of 084e8ae8. The fix of Y2 caused it, and no release had it.

## How it showed

Indoor seats had a SINR, and `no signal` in the column `GPS`. The table was refused for its "rows with no SINR". The offered `empty = "nothing"` then left the worst seats out,
and gave 45 slots for 321.

## Cause

Words of no service in any column made the SINR beside them count as left from before.

## Fix

A column about the position says nothing against a SINR that is there. For any other column, the refusal also gives the `where` that keeps those readings.

## Test

Case Z501.
