# KA34: A few missing rows pass beside coarse times with jitter

Status: open
Found by: a model's reading of the journal and the manual of c1d3c1c7. Its test is case KA34 of `tests/cases`.

- The fix of [J255](J255-scattered-rows-pass.md) left this.
- Figures: with whole seconds and a jitter of 20 ms, 25 rows of 50,000 are missing unseen. Without the jitter the file is refused.
- Akin, and not reproduced: an outage of under 2 s at a varying rate, and rows in the first tick or in a burst.
- Fix (not tried): Print how much the times could hide, and take that off the plan's allowance. Or demand `sent`.
