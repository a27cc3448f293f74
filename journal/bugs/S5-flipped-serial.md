# S5: One flipped bit in a tower's `run.json` takes over the whole cluster

Status: fixed
Found by: an independent tester of the store, who is a model.

## How it showed

A flipped bit raised the serial on a dead tower's disk. When it returned, every tower and host left the run on air for
the old one.

## Cause

That copy of the settings had no checksum, and a higher serial wins.

## Fix

The file has the same checksum as a stored run's. One that fails it, or has none, counts as empty.
[X2](X2-settings-from-a-host.md) closes the other way in.

## Cost

After an upgrade a tower takes its settings and plans from the store once more.

## Test

`tests/cases`, case S5. `PlanCacheTest.NoFlippedBitPassesForOtherSettings`.
