# V191: `import`'s sizes are planned at another length of segment

Status: fixed
Found by: an independent tester, a model.

## How it showed

Sizes of half seconds were planned as seconds: 1.5 MHz for 3.36.

## Cause

`sizes.csv` did not say how long its rows last.

## Fix

It has a column `duration_ms`, which the reader holds against `segment_ms`.

## Cost

One more column. Tables of earlier imports lack it.

## Test

Case V191.
