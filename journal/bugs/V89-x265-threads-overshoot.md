# V89: At low rates and with short segments, x265 overshoots `ladder`'s limit by up to 37% unless it gets `frame-threads=1`

Status: open
Found by: an independent tester, a model.

## How it showed

For a limit of 5,992 bytes in 200 ms, the largest segment had 7,189 to 8,206. `plan` then refused the budget.

## Cause

x265 does not hold so small a buffer with several frame threads, and the advice does not name that option.

## Fix

None was tried.

## Cost

None.

## Test

`tests/cases`, case V89, which is expected to fail.
