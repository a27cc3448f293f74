# S342: Under drift, the smallest budget and the bitrate hang on a sample's luck

Status: fixed
Found by: moving a walk test's thresholds by 0.01 dB, before any release had SINR.

## How it showed

At margins of -0.01, 0 and 0.01 dB the smallest budget was 395, 401 and 395 slots. The mean bitrate was 805 kbit/s at the first and 246 at the last, so [S163](S163-drift-drops-upper-layers.md) was back.
A promise of 99.99% for one seat and one layer took 186 s of CPU time.

## Cause

The certificate drew the drift plainly, so its bound lay a tenth or more above its estimate. The search allowed 1% for that, and an attempt passed only if its sample was lucky.

## Fix

The paths [lean towards a low drift](../decisions/leaning-drift.md). The sample stops at a margin of 4%, and the search allows for that margin.
The walk then needs 386, 386 and 387 slots, and keeps its upper layers. The order of the slots is still chosen by samples, and may move a budget by 2%.

## Test

`LeaningDrift.*` in `tests/core/planner/sampling`, and `test_the_margin_of_a_sample_under_drift_leaves_room_for_a_further_layer` in `tests/cli/test_carrier.py`.
