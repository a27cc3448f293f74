# N33: On a wide range of losses, `risk` is up to 11 times too low

Status: fixed
Found by: an independent tester of the planner's figures, who is a model.

## How it showed

100 phones on losses of 0 to 90%, with a promise of 70%, had a risk of 0.00016 by `plan` and of 0.0018 by convolution.

## Cause

The seats' variance was taken as mean x (worst - mean) / 2, which is right for a failure that grows exponentially over the seats.
Where a seat gets all segments or none, it is twice that.

## Fix

The factor is measured on the plan, from the same integral as in [N31](N31-interval-and-seats.md), and is never taken below a half.
Always taking 1 would be a true bound, but would charge every ordinary plan for seats that it does not have.

At the smallest budget with `protect = "group"`, against the convolution:

| Source packets, phones, segments, promise | `risk` | Truth |
|---|---|---|
| 300, 100, 30, 70% | 0.00053 | 0.00012 |
| 300, 100, 30, 80% | 0.0032 | 0.0014 |
| 300, 100, 30, 90% | 0.017 | 0.011 |
| 100, 60, 10, 70% | 0.0012 | 0.00066 |
| 100, 300, 10, 90% | 0.000087 | 0.000024 |
| 50, 40, 30, 95% | 0.085 | 0.086 |

It now errs high, because a beta distribution has a longer tail than a count of bad seats.

## Cost

Such plans take more slots. Each estimate of a risk makes one more integral.

## Test

`tests/cases`, case N33.
