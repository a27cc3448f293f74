# V47: Any column from 1e12 to 4e12 is taken for milliseconds since 1970

Status: fixed
Found by: an independent tester, a model.

## How it showed

Clocks since a boot and totals of bytes were refused. With the offered key, `burst_ms` was 3,265 for 57.

## Cause

The fix of T942 took the size of a number for its unit.

## Fix

That size only makes a column a candidate for a time, and every unit is tried. Totals and counters are no candidates.

## Cost

None.

## Test

`tests/cases`, case V47.
