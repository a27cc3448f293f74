# H8: A restarted host's phones are present before their receivers run

Status: fixed
Found by: an independent tester of the hosts and the feed, who is a model.

## How it showed

A host of 600 receivers had about 1,600 misses after a restart, and `slowest_resume` was 0.

## Cause

It answered for every segment once it knew the time, while it was still starting receivers.

## Fix

Its phones are `down` until every receiver is ready or struck, and that time counts as in P8. A start that a
failed feed held up excuses nothing.

## Cost

None.

## Test

`tests/cases`, case H8. `HostRunTest.AHostsOwnResumptionCountsFromItsStart`.

The case holds the receivers' start up by a script, and no longer by their number: see [steady-tests.md](../decisions/steady-tests.md).
