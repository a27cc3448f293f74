# V12: Before Linux 6.15, a host's restart under heavy loss can leave a run `incomplete`

Status: open
Found by: a model's reading of the fix of [C50](C50-restart-on-a-lossy-network.md), and then on processes.

## How it showed

Case C50 ran four times with `TCP_RTO_MIN_US` refused. Three were `kept`. In one, five segments were in doubt, since no collector was known to have been there.

## Cause

There are two, and each lost packet costs 200 ms in both.

1. A tower names a collector only if that answers without a break of 0.8 s. TCP doubled its wait after each loss, so now and then all three had a break at once.
2. A host exchanges about ten messages in turn before it knows the run. If that takes over 1 s, its feed counts as failed.

## What was tried

A tower's links to the collectors now have the store's eager timer, which does not double on any kernel. That is kept.

| | Runs of the case | In doubt for lack of a collector | For the feed |
|---|---|---|---|
| Before | 4 | 2 | 0 |
| After | 8 | 0 | 1 |

The first cause is rarer, and not gone: in about one segment of twelve, only one collector was named.

## Why it is open

A longer limit for the second would excuse a feed that has truly failed. Only a start that needs no TCP would cure it, and that was not built.

## Test

`tests/cases`, case V12, which shows it only now and then.
