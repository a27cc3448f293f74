# V40: With a trace for each mode, the headroom for longer fades is far too large

Status: open
Found by: an independent tester, who is a model. No fix has been tried. Its test is case V40 of `tests/cases`.

- Harm: wrong answer, on the unsafe side, in plain use. Promise: D71.
- Steps: give a group a `mode_trace` for each mode, simulate, and read "What the plan would survive". Simulate again with `--freeze` and four times each `interval_ms`.
- Figures: the page allows 256×; 4× gives 91.93% for 99%. Control, with a plain `trace`: 1.41×, which gives 98.94%.
- Cause: `with_longer_fades` in planner/report/headroom.cpp stretches only `model.process`, which the modes' traces replace.
- Fix: stretch each `modes[].trace` too.
- Also seen: "Loss now" is the first mode's (8.67%), though the plan uses only the other (19.31%). Shared fades are not stretched either.
