# Q502: On Wi-Fi, no budget is enough, although a listed rate fits easily

Status: fixed
Found by: an independent tester, a model, at e09af1e2.

- Showed: with `plan_for = 0.9999` and 3 dB of drift, the planner took 24 Mbit/s and gave up. At 12 Mbit/s, 46 slots were enough.
- Cause: shapes are ranked at the default `plan_for`, so that the budget without the margin holds when it is set. Nothing asked again.
- Fix: if the chosen shape is expected to pass the carrier at the user's `plan_for`, all shapes are ranked at that. This covers spans too.
- Cost: one more estimate under a strict `plan_for`.
- Left: the ranking rests on estimates, and takes no account of a small crowd's risk.
- Test: case Q502.
