# P8: A host may take over 2 segments to resume, and the verdict stays `kept`

Status: fixed
Found by: an independent tester of the promises, who is a model.

## How it showed

With segments of 200 ms and hosts 60 ms away, phones were back after 5.1 segments, and `slowest_resume` was 0.

## Cause

Only receivers were timed.

## Fix

A host's resumption counts from its process's start until it has the time and all its receivers. A pause or a
wait for a parent starts the count again. That case is now `broken`. The six round trips were not shortened.

## Cost

Runs with short segments and distant or crowded hosts become `broken` at a restart.

## Test

`tests/cases`, case P8. `HostRunTest.AHostsOwnResumptionCountsFromItsStart` and
`ButNotTheTimeInWhichNoParentKnewTheRun`.

## What remains

[V62](V62-hosts-own-start-is-not-sized.md).
