# V84: With a planned event, `mean_success` hides the failures of peaks outside it

Status: fixed
Found by: an independent tester, a model.

## How it showed

Phones that are all alike had a `mean_success` of 0.99988, and reached 0.99944.

## Cause

`predict` raised the mean to the worst phone's bound. For the part without events, the mean is over its own segments, and the bound over all.

## Fix

The bound is a floor only where both are over the same segments: for a part of one size, and for the whole run. The risk starts from the same mean.

## Cost

None. `risk` may read higher.

## Test

Case V84.
