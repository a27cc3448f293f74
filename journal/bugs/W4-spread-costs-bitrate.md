# W4: Where sizes vary, the chosen spread costs 6% of the bitrate

Status: fixed
Found by: an independent tester of a user's real work, who is a model.

## How it showed

With `variation = 0.4` and 1,000 slots the planner chose 50 ms, and delivered 1,205 kbit/s. With 750 ms it was 1,282.

## Cause

The bitrate was judged on one segment at the 80th percentile, without the limits under which the larger ones are planned.

## Fix

The case already passed after other changes to the planner, but the same ladder with 600 slots still lost 0.85%. Spreads are now judged on the run's own policy, over
all strata. Predicted loss against 750 ms:

| Variation, budget | One segment | All strata |
|---|---|---|
| 0.4, 600 | 0.85% | 0 |
| 0.4, 700 | 0.29% | 0.29% |
| 0.4, 900 | 0.10% | 0.24% |
| 0.4, 1,000 | 0.11% | 0.12% |
| 0.2, 700 | 0.30% | 0.18% |

These figures are sampled, and each side has codes that may cost 0.25% themselves.

## Cost

Each spread that is tried plans all strata. `full-match.toml` with 3,000 slots takes 17 s of CPU either way, and `kestrel-arena.toml`
with `variation = 0.3` 14.4 s for 13.7.

## Test

`tests/cases`, case W4. `AShorterSpreadKeepsTheBitrateOfSegmentsOfAllSizes` in `budget_test.cpp`.
