# T701: A certified plan is too small when planned events add ranges of loss

Status: fixed
Found by: an independent tester, who is a model.

- Showed: With `coverage = 0.5` and two planned events of `loss = [0, 0.7]`, a plan of 523 slots was certified for 99.67% and gave 91.8%.
- Cause: Two ranges were combined at their ends and joined by a straight line. The true 1 - (1 - a)(1 - b) lies above it.
- Fix: `StackedLoss` keeps the ranges, and combines them at each placement.
- Test: case T701.
- Cost: That scenario needs 683 slots.
