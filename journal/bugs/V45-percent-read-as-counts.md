# V45: A named column of losses in percent is read as counts

Status: fixed
Found by: an independent tester, a model.

## How it showed

Under `sent,received,loss`, 4,495 were lost for 44,950.

## Cause

A third count was not held against the two that were named.

## Fix

A count under its own heading is now a witness, unless both named ones are under theirs, or `where` vouches for it.

## Cost

A file whose third count is wrong needs `where`.

## Test

`tests/cases`, case V45.
