# T953: Two rows for each second are read as two seconds

Status: fixed
Found by: an independent tester, a model.

## How it showed

An outage of 0.6 s was replayed as 1.2 s.

## Cause

Rows in sets were refused only beside a named time, or one that steps by exactly 1.

## Fix

Any rising column counts, if another takes turns.

## Cost

None.

## Test

`tests/cases`, case T953.
