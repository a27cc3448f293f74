# N22: With `variation`, the interval leaves out the mean over all seeds in half of the runs

Status: fixed
Found by: an independent tester of the planner's figures, who is a model.

## How it showed

With the user's own packets, a seed that drew no large segment gave 99.95% to 100%. The mean over all seeds was 98.4%.

## Cause

The interval allowed for rare draws of coefficients, which all phones share, and not for those of sizes.

## Fix

It adds the variance of a segment's failure over the sizes that a seed may draw. A plan of the planner's own fits its
sizes or is refused, so it adds nothing. With best effort it allows for one peak that fails all. Both were wrong in part: see
[N30](N30-sweep-widens-the-interval.md) and [N32](N32-interval-and-shed-peaks.md).

## Cost

Such intervals are wider, also for runs stored earlier. None of 40 now misses the mean, so they are wider than they need
be.

## Test

`tests/cases`, case N22.
