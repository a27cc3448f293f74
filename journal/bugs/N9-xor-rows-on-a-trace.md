# N9: With XOR rows on a trace, the mean phone is worse than the worst phone's bound

Status: fixed
Found by: an independent tester of the planner, who is a model.

## How it showed

The bound of 99.991% allowed 26 misses. There were 135, all by `rank`.

## Cause

One offset was sampled, and it was ranked by counts of packets. XOR rows fail by which packets are lost. The
rule of thumb for the other offsets was not used where sizes vary.

## Fix

A layer that is promised on a trace stays dense, and the sweep is a proof for it. The rule of thumb is gone.

Using that rule everywhere would have passed the script. But against real draws it was too low for 323 of 12,000
patterns, and a better estimate is still no proof. A sample at every offset needs 3,400 decodes for each of
thousands. Where a plan for other channels is judged on a trace, the worst phone's figure is `sampled`, and
no promise rests on it.

## Cost

Those layers decode at the dense code's speed, so a machine rehearses fewer such phones. That was not timed.
Layers above the targets keep their XOR rows.

## Test

`tests/cases`, case N9. `XorDecoders.ReachThePredictedShareNearTheSmallestBudget` runs four slots above the smallest
budget again, with XOR rows on its trace, which [the law](../decisions/planning-by-the-law.md) now proves at every offset.
