# B205: Where sizes vary, a rare shared fade drops out of `risk`, which prints 0

Status: fixed
Found by: an independent tester of the planner's fixes, who is a model.

## How it showed

Among 31 groups, one with shared fades of 0.002% had a risk of 0. With constant sizes it was 0.00078.

## Cause

Where sizes vary the mean failure is from a sample, which gets fewer paths with more groups. One that met no fade gave 0, and a mean of
0 has no risk.

## Fix

The picks of [N36](N36-risk-of-fades-beside-peaks.md) are computed, or sampled with a lean towards fades. The mean for the risk is no lower
than their least failure, nor than their failures in clumps. It is now 0.00082. Their weighted mean would be too rough a floor: near the
smallest budget, twice the mean makes the risk of a large crowd 1.

## Cost

None beyond N36's.

## Test

`tests/cases`, case B205.
