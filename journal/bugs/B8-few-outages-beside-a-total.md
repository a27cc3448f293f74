# B8: With only `sent` a total, a few outages cancel out

Status: fixed
Found by: an independent tester of the fixes, who is a model.

## How it showed

`lost` was each row's own, with five outages of 80. With `totals`, which the refusal offered, the file read as losing
nothing.

## Cause

A count that falls back was doubted only after eight rises. Until then, each fall passed for late packets.

## Fix

The guard counts packets instead of rises. A count that falls about as far as it rises, by over eight packets in all, is
no total.

## Cost

True totals in which over eight packets came late, and next to none were lost, are refused.

## Test

`tests/cases`, case B8. `Traces.OneOutageBesideATotalIsNotTakenBack`.
