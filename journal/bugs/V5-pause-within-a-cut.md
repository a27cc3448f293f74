# V5: A pause within a cut leaves the cut's first segments in doubt

Status: fixed
Found by: an independent tester, a model.

## How it showed

A host was cut off, stood still for a second, and was rebooted. Two segments were `in_doubt`, where 0.6.0 said `cut_off`.

## Cause

Since the fix of T110, a host marks a batch that got no reading, with the collectors that are silent. Just after a pause it cannot tell, and named none.

## Fix

It makes the mark again once it has listened for long enough, if it has heard none.

## Cost

One more mark for each such segment.

## Test

`tests/cases`, case V5.
