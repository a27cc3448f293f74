# V54: Right tables of sizes are refused for columns that are no times

Status: fixed
Found by: an independent tester, a model.

## How it showed

`duration_frames`, `duration_ticks`, `minute` and `progress` were refused.

## Cause

The fix of T943 ignored a stated unit that it did not know.

## Fix

Frames, samples and ticks are units of their own, minutes are tried, and a share is no time.

## Cost

None.

## Test

`tests/cases`, case V54.
