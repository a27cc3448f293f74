# N2: With `protect = "group"`, `min_budget` breaks the promise on a wide range of losses

Status: fixed
Found by: an independent tester of the planner, who is a model.

## How it showed

100,000 phones with `loss = [0.01, 0.95]` were promised 88%, and got 87.1% at `min_budget`.

## Cause

The mean was a trapezoid sum over 12 seats, which errs high only where the failure is convex. Here it is a
cliff between two seats. Where a group had spots and a mode added a range, each spot was also taken at its
middle.

## Fix

More loss is never better, so a stretch of seats fails no more often than its worse end. The range is cut into
72 stretches, and at every edge of a spot, and each is charged with that end. A stretch is 5% as wide as it is
far from the worst seat, and no narrower than 0.4% of the group. For any failure that rises with the loss, the
sum is then at most 5% and 0.004 of the worst failure too high.

We weighed halving stretches for each plan until the sum is tight. For a failure that grows exponentially it
needs about 40 seats for the same excess, and the certificate of a run of many sizes would need a second
method. One fixed set serves both.

At first each seat had a margin of its own, and their sum was so wide that `plan` of lte-modes with `protect =
"group"` took 115 s of CPU for 5, and kestrel-arena with `variation = 0.2` took 106 for 12. The samples are
independent, so they now share one margin and one limit on paths: 21 s and 84 s. A first look at 9 wide
stretches settles most segments with room to spare: 18 s and 25 s.

Where bursts are so short that the chain alternates, more loss can be better. The 72 seats are then a close
sample and no proof.

## Cost

The case needs 3,186 slots, not 2,904, and gets 88.65%. With `protect = "group"`, kestrel-arena needs 880
slots for 879, and lte-modes, full-match and tight-cell as many as before. They take 1.5 to 3.5 times as long
to plan, with the dearer certificates of XOR rows. The default `protect` is untouched.

## Test

`tests/cases`, case N2, and the first three tests in `tests/core/planner/evaluation/group_mean_test.cpp`.
