# KA34: A few missing rows pass beside coarse times with jitter

Status: fixed
Found by: a model's reading of the journal and the manual of c1d3c1c7.

## How it showed

With whole seconds and a jitter of 20 ms, 25 rows of 50,000 were missing unseen.

## Cause

A lag that rose by up to 0.05% was put down to the drift of two clocks. A blurred clock shows single missing rows just so.

## Fix

Such a clock is also read with no allowance for drift. If that finds more rows missing than its blur of 2.5, it counts. So the file is refused until
`skips`, `where` or a longer `interval_ms` settles it. Rows that a varying rate hides are part of [V120](V120-losses-that-leave-no-mark.md).

## Cost

Flags beside a coarse clock that truly drifts by three rows need a key.

## Test

`tests/cases`, case KA34.
