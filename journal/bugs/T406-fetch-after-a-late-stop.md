# T406: A fetch of a run that was stopped late waits 30 s, and not 5

Status: open
Found by: an independent tester, who is a model. Its test is case T406 of `tests/cases`.

- Harm: a needless wait, which the fix of S364 left. Promise: D143.
- Steps: stop a run within `plan_ahead` of its end, and fetch it.
- Figures: 31 s and 34 s, against 6 s after an earlier stop.
- Cause: `was_cut_short` asks whether the last segment has a plan, and towers commit that early.
- Fix (not tried): ask whether a later run exists and no tower has a record of the last segment.
