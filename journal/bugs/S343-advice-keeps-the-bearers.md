# S343: Advice takes the planner's bearers for the user's

Status: fixed
Found by: reading the advice beside fixed bearers, before any release had SINR.

## How it showed

A frozen plan in MCS 20 broke on a signal 5 dB weaker. The advice was that no budget is enough, though MCS 4 fits. Advice for an event gave `coding.packets` without the modes that they were counted in.

## Cause

A run stores the modes that the planner chose as `coding.mode`. The advice kept them, and took the user's command to give them too.

## Fix

Fixed bearers are chosen anew, as the spread is. Advice that changes anything sets or clears `coding.mode`.

## Test

The two tests marked S343 in `tests/cli/test_carrier.py`.
