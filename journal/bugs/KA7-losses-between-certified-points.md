# KA7: Where losses alternate, only some losses of a range are certified

Status: fixed
Found by: a model's reading of the journal and the manual of c1d3c1c7.

## How it showed

In the certifier alone. A layer has 20 even slots and then 20 odd ones, 2,000 apart. It fails most where the chain slips about once in the
block, which lay between the highest loss and the first point of the grid. By exact arithmetic it fails 9.5% there, and the grid gave 0.24%.
No plan of the planner's own is known to have shown it.

## Cause

The grid was the same for every block, and its margin of a tenth was a guess. A group's mean charged each stretch with its higher loss, which need not be the worse.

## Fix

A bound between two losses, by the geometric mean of their paths' chances. `alternating_range.h` has the proof. Each stretch is halved until
its margin is at most a tenth. We had first weighed the plain ratio of the chances, which takes a grid as fine as the block has slots. This one takes their square root.

## Cost

More certificates for a long block. With `protect = "group"`, the mean of such a range now carries the margin too.

## Test

`Certifier.BoundsEveryLossOfARangeThatAlternates` holds both bounds against the exact failure at 1,600 losses.
