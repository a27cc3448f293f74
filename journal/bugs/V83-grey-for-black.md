# V83: With full-range video, `watch` shows a missed segment as grey

Status: fixed
Found by: an independent tester, a model.

## How it showed

Its brightness was 16 of 255.

## Cause

Pieces kept their own ranges, and were joined under the first one's tag.

## Fix

Every piece is converted to the limited range.

## Cost

None.

## Test

`tests/cases`, case V83.
