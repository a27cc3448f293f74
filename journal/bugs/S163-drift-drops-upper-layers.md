# S163: Under drift, some budgets send only the promised layers

Status: fixed
Found by: planning a walk test with `drift_db = 3`, before any release had SINR.

## How it showed

The mean bitrate was 624 kbit/s in 550 slots, 246 in 590, and 814 in 600.

## Cause

The plan for bitrate aims at the promise's edge, and its sampled certificate may fail by a hair. The fallback then asked for a quarter of
the failures. Under drift that takes more than all the spare slots, so the upper layers went.

## Fix

Under drift the fallback begins with steps of 5%, 10%, 20%, 40% and 100%. In 590 slots the mean bitrate is then 762 kbit/s.

## Test

`test_spare_slots_carry_a_further_layer_under_drift` in `tests/cli/test_carrier.py`.
