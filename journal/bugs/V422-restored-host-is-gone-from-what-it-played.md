# V422: After a restore, a host is `gone` from the last segments, which it played

Status: fixed
Found by: a model's test of 11b067f0.

## How it showed

A host was stopped for a backup, and came back for the last two segments. It and all collectors were restored after the run.
A fetch into a new directory said `kept`, and had it `gone` from those two. Promises: D146 and D5.

## Cause

The restored host gave its goodbye again, but the record of its next start was lost. The towers had called the rolls of those segments before it was back.

## Fix

Where the supervisors' word may be lost (see V421), a goodbye proves a host gone only if nobody saw it afterwards.
If no later start is known, it must also be off a tower's last roll. Otherwise those segments are `in_doubt`.

## Cost

Such a host is in doubt from its goodbye on, and not only near its return. So is a gap between two known starts after such a restore.

## Test

Case V422, and `SilentHost.IsNotGoneIfTheCollectorsMayHaveLostTheWordOfItsCrash`. On a slow machine the host may return too late to show the bug, and the case then passes.
