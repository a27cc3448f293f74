# T502: A run that 0.5.0 stored as `broken` reads `incomplete`

Status: fixed
Found by: an independent tester, a model.

## How it showed

In a run of 0.5.0, a machine with two hosts was cut off while a third host was paused. Release 0.6.0 changed 64 of its 384 outcomes from `feed` to `in_doubt`.

## Cause

Formats 4 and 5 share one rule. Release 0.6.0 added the doubt `kRackOrUplink` to it, for both.

## Fix

Reports of format 4 are weighed without that doubt, as they already were without `kCollectorsApart`.

Two more rules of 0.6.0 had no guard, by a comparison of both releases' code: the doubt about a frozen batch's misses, and the dropping of segments
that no node knows of. They have one now. Every claim carries its format, so any rule can ask for it.

## Cost

None.

## Test

`tests/compat/0.5.0/rack` is that run, with what 0.5.0 says of it.
