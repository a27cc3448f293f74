# T311: Two runs that start together spoil each other's trial

Status: open
Found by: an independent tester, who is a model. Its test is case T311 of `tests/cases`.

- Harm: a false refusal, after all of `--wait`. Promises: D32, D130.
- Figures: in 15 of 18 pairs, one run exits 4 with "host-1 is not ready" on a sound cluster. In one pair both did.
- Cause: `StatusService` keeps one trial for all operators, and an order is sent only once.
- Fix (not tried): keep a trial's result for each link.
