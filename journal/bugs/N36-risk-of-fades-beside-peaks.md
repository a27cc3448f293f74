# N36: Where peaks cause most misses, `risk` leaves out most of the shared fades

Status: fixed
Found by: an independent tester of the planner's figures, who is a model.

## How it showed

With one peak in 30 segments and shared fades of 4 s, `risk` was 0.0013 where runs broke in 0.0062. Two slots more gave 0.013.

## Cause

The share of the failures that come in clumps was measured in one typical segment, the peak, and applied to the run. But a fade
strikes the quiet segments as well.

## Fix

Where sizes vary and fades are long or shared, the pattern is also measured in four picks that stand for the run, and weighed by
their parts of its failures. The larger of the two estimates counts, since four picks may miss what the typical segment has.

| Slots | 65 | 66 | 67 | 68 | 70 | 80 | 100 |
|---|---|---|---|---|---|---|---|
| Before | 0.0013 | 0.0014 | 0.013 | 0.013 | 0.0075 | 0.0052 | 0.0046 |
| After | 0.0044 | 0.0040 | 0.0037 | 0.012 | 0.0053 | 0.0051 | 0.0049 |

The truth is 0.0051 or a little more throughout. So it is still an estimate, here 0.7 to 2.4 times that. [B205](B205-rare-fade-drops-out-of-risk.md)
then raised the lowest to 0.0067.

## Cost

Up to four more measurements for each such group.

## Test

`tests/cases`, case N36.

[V117](V117-risk-of-shared-fades-is-rough.md) replaced the picks by strata.
