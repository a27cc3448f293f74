# V81: `watch` drops the frame before a late cut

Status: fixed
Found by: an independent tester, a model.

## How it showed

With key frames at 0, 1.033, 2, 3.033 and 4 s, a phone that had everything watched 148 of 150 frames.

## Cause

Each piece was trimmed to its segment's length.

## Fix

Frames beyond it share the segment's last hundredth.

## Cost

Such a frame is shown only briefly.

## Test

`tests/cases`, case V81.
