# V60: Sizing misses the phones that a rare fade makes dear

Status: fixed
Found by: an independent tester, a model.

## How it showed

With the systematic code, a margin of 50 ms and 1% loss in fades of 500 ms, `run --fit` ended `broken` with 2 to 3.5% `missed`.

## Cause

The dearest phone was sought among eight of each group.

## Fix

It is sought among 500 of each group, for up to 2 s. That finds a state of one outcome in a hundred 99 times in 100. A smaller group is played under further seeds, at most one for each segment. It is a sample, and no bound.

## Cost

Sizing takes up to 4 s longer where phones are dear.

## Test

Case V60.
