# N34: Beside a `mode_trace`, the headroom is a loss of 100%

Status: fixed
Found by: an independent tester of the planner's figures, who is a model.

## How it showed

The plan used only the mode whose trace replaces the group's own channel. `plan` gave a headroom of `loss` 1.000.

## Cause

N25's fix gave null where the model could lose no more, and not where every loss up to 1 was kept.

## Fix

Null there too.

## Cost

None.

## Test

`tests/cases`, case N34.
