# L50: An outage that hides a turn of 16 bits is cut in two, unless the numbers start at 0

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

An outage of 40 s was replayed as 16 s at most.

## Cause

The fix of K13 doubted a start at 0 only with `wrap_bits`. The numbers below the first then used up what `sent` showed
to be lacking.

## Fix

It holds at every width.

## Cost

None.

## Test

`tests/cases`, case L50.
