# N806: `--freeze` plans anew for a changed `held_ms`, so the run can be falsely `kept`

Status: open, with no case
Found by: an independent tester, a model, at 2a1556ce. It showed three times of three, and its control was right.

With 170 slots, `loss = 0.1` and `burst_ms = 60`, `--freeze --set group.a.held_ms=400` moves the spread from 650 to 432 ms. The frozen one would run 50 ms past the deadline.

The key came with 62d5c37a. It is stored in `Scenario::held_ms`, which `assume_channels_of` does not restore. No fix was tried.
