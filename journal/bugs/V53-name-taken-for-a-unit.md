# V53: Words in a time's heading pass for its unit

Status: fixed
Found by: an independent tester, a model.

## How it showed

`ns-3 time (s)` and `Time (US/Eastern)` were refused.

## Cause

The fix of T942 took a symbol anywhere in the heading.

## Fix

The symbols s, us and ns count only at its end, or before "since".

## Cost

None.

## Test

`tests/cases`, case V53.
