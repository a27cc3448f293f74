# S481: A plain crash just after a miss leaves a whole batch unreported

Status: fixed
Found by: an independent checker of the promises, who is a model.

## How it showed

A busy host on a sound disk lost power 0.1 s after a deadline. That segment stayed unreported for all its phones. `run` used all of `--wait`, and said `incomplete`.

## Cause

Since [J200](J200-kill-hides-a-miss.md), a host owes a segment as soon as a phone has missed in it, so that no kill can excuse the miss. Nothing told such a segment from one whose batch was still on its way.

## Fix

`progress` also names the segments that are owed and not yet sealed, and the successor's record passes them on. They are misses `in_doubt`, so J200 stays fixed and a long run can still be `kept`.

The verdict cannot work that out alone, since the batch may still be in the spool. J200's page says why the host does not seal at once.

That only renamed the loss: all the host's phones counted as misses. Since [T201](T201-restart-wipes-out-misses.md) their outcomes are saved with the debt,
and only the phones that were not done are in doubt.

## Cost

An owed segment takes one more sync.

## Test

`tests/cases`, case S481. `Collectors.ASuccessorReportsTheDraftsThatGotNoBatch`, `GapsTest.ButNobodyWaitsForOneThatWasNeverSealed`, and `Lineage.ItPassesOnWhatWasOwedAndNeverSealedUnlessTheDiskIsBehind`.
