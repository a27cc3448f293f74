# V90: `import` drops a vertical flip

Status: fixed
Found by: an independent tester, a model.

## How it showed

The pieces and `watch` were upside down.

## Cause

Only the rotation of the display matrix was read.

## Fix

A matrix that mirrors is kept as one that turns is.

## Cost

None.

## Test

`tests/cases`, case V90.
