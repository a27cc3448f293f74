# V192: A counter that steps by more than one and comes round hides an outage

Status: fixed
Found by: an independent tester, a model.

## How it showed

Beside LTE's `sfn` or `tti`, 5 s without rows went unnoticed: 368 losses for 618.

## Cause

Only counters that step by one could come round at their own range.

## Fix

An even counter's turn is its deepest fall and one step. If it begins at its bottom, as joined walks do, that must be a power of two or ten times one.

## Cost

Such a file is refused. As with any counter that comes round within a minute, `skips` needs another column, since the outage may have lasted further turns.

## Test

Case V192.
