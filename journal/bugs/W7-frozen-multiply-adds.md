# W7: With `--freeze`, a sweep's multiply-adds are those of the file's channel

Status: fixed
Found by: an independent tester of a user's real work, who is a model.

## How it showed

At 20% loss the table said 1,748 multiply-adds, and the phones did 17,334.

## Cause

The figure came from `plan`'s view of a segment, which is for the channels that the planner was told of.

## Fix

A sweep works it out from the same allocation on the true channels. It now says 17,433.

## Cost

One more estimate for each point.

## Test

`tests/cases`, case W7.
