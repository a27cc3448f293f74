# V43: With a brief planned event, `predicted` is too low

Status: fixed
Found by: an independent tester, who is a model. Its test is case V43 of `tests/cases`.

- Harm: wrong answer, on the safe side. Promise: D66. It was a lead in radio.md.
- Steps: a planned event of 2 s, a spread of 4.9 s, and `simulate` at `min_budget`.
- Figures: predicted 96.72%, interval 99.60% to 100%. Control, with an event all through the run: 95.31%, in 94.93% to 95.43%.
- Cause (by reading): the prediction uses `under_events`, which takes each touched segment as wholly struck.
- Fix: `success_under_events` samples paths that meet the events only on their own slots. That
  costs up to 16 batches for each struck group in a segment at an edge. `plan`'s figures still take such a segment as wholly struck.
