# V311: After an upgrade, a fetch cannot make an earlier release's dropped plans again

Status: fixed
Found by: a model's test of 1033be44.

## How it shows

0.5.0 airs 5,010 segments of a video with `variation = 0.2`, to groups with ranges of loss. The cluster is upgraded, and a fetch says `kept`. The next run drops the plans.
A fetch into a new directory then reads `incomplete`, for lack of them, two times of two. Its rows are right, and the first directory stays `kept`. Promise: D59.

## Cause

`plan_again` has only today's planner, and keeps a plan only if hosts heard it. The store drops plans whichever release made them.

## Fix

A run's record in the store names the release that began it. `spent` leaves the plans of any other release until the run expires, and does not count them towards the 5,000.
If it did, one old match would push out the plans of every later run.

Planning again before each drop would tell exactly which plans may go. But that needs the video, and would hold up the start of the next run.

## Cost

The store holds those plans for four more runs, or for as long as a host owes the run a report. A rebuild waits only for the newest 1,000 of each run.
The record has one more field under the same format number.

Plans that an earlier release dropped before the upgrade are gone from the cluster. A fetch gets back those that today's planner gives too, and the first directory has them all.

## Test

`KeptRuns.AnotherReleasesPlansStayUntilTheRunExpiresAndPushOutNone` and `StoreClientTest.TellsTheRunsThatAnotherReleaseBegan`.

With the real 0.5.0, the second fetch was `incomplete` without the fix. With it, the 5,010 plans outlasted two runs and a restart of all nodes, and the fetch was `kept`.
The run left the store after four later ones were whole.
