# V40: With a trace for each mode, the headroom for longer fades is far too large

Status: fixed
Found by: an independent tester, who is a model. Its test is case V40 of `tests/cases`.

- Harm: wrong answer, on the unsafe side, in plain use. Promise: D71.
- Steps: give a group a `mode_trace` for each mode, simulate, and read "What the plan would survive". Simulate again with `--freeze` and four times each `interval_ms`.
- Figures: the page allows 256×; 4× gives 91.93% for 99%. Control, with a plain `trace`: 1.41×, which gives 98.94%.
- Cause: `with_longer_fades` in planner/report/headroom.cpp stretches only `model.process`, which the modes' traces replace.
- Fix: `with_longer_fades` stretches each mode's trace too. The headroom's `burst_ms` leaves them alone, as that key does.
- Also seen: "Loss now" was the first mode's alone, and now spans all. The headroom is for a phone's own fades, so shared ones stay as they are.
