# V194: Ditto marks swallow seats

Status: fixed
Found by: an independent tester, a model.

## How it showed

Each pair of marks made one cell of two rows: 26 slots for 127.

## Cause

Two stray quotes were noticed only if the second line began with a number.

## Fix

A quote that is a cell of its own is a stray one.

## Cost

A quoted cell of several lines cannot both begin and end with a separator or a line break.

## Test

Case V194.
