# N37: On a trace, `--compare` credits one stream with a bitrate at which the worst phone fails

Status: fixed
Found by: an independent tester of the planner's figures, who is a model.

## How it showed

The rival's stream reached the worst phone in 98.5%, so layering looked worse than it is.

## Cause

The stream was sized by the tables, which know only a trace's mean offset, and was never certified.

## Fix

It is now the largest that gets a certificate, to 1/256 of the tables' estimate. In the example that is 8% to 12% less. Stepping
down by doubling alone overshot by up to 5%, so the last step is bisected.

## Cost

Two certificates where the tables were right, and about ten where they were not.

## Test

`tests/cases`, case N37.
