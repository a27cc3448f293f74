# S341: `--freeze` lets a changed threshold reach the planner

Status: fixed
Found by: sweeping `carrier.margin_db` with `--freeze`, before any release had SINR.

## How it showed

The smallest budget rose from 245 slots to 283 at 2 dB, and the run was kept. It was said to be the file's plan, but each point had been planned anew.

## Cause

The file's groups were read again, but with the modes of the changed scenario.

## Fix

They are read with the file's `sinr_db` and `margin_db`. A changed `mhz` or `mcs` still reaches the planner. A run stores the thresholds that were assumed, where they differ.

## Test

`Load.AFrozenRunKeepsTheThresholdsOfItsFileForThePlanner`, and `test_a_frozen_plan_breaks_on_a_weaker_signal_and_is_advised_a_sturdier_bearer` in `tests/cli/test_carrier.py`.
