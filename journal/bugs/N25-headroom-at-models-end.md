# N25: A headroom of loss is where the model ends, and not where the share falls

Status: fixed
Found by: an independent tester of the planner's figures, who is a model.

## How it showed

A chain that loses at most half in its bad state had a headroom of 29.3% at any roomy budget. The share there was 100%.

## Cause

A loss that the model cannot have was taken for a broken promise.

## Fix

The figure is then null. The same tester saw `cheaper_decoding` offer 46 slots for 45, which is over its 2%. It is now
rounded down.

## Cost

None.

## Test

`tests/cases`, case N25.
