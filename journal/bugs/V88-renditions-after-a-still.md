# V88: After a still picture, `import` takes renditions that are out of step

Status: fixed
Found by: an independent tester, a model.

## How it showed

Segment 2 began at 2.8 s in one rendition, and at 2.0 s in the other.

## Cause

Cuts could differ by the frame before them, however long that was shown.

## Fix

Between renditions they may differ by a mean frame at most.

## Cost

Such renditions must be mended first.

## Test

`tests/cases`, case V88.
