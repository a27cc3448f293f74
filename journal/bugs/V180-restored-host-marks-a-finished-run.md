# V180: One host's old disk turns a whole, `kept` run into `incomplete`

Status: fixed
Found by: an independent tester, who is a model.

## How it showed

A host was backed up while it was down in a run, and restored after it. The site then started with the hosts first. A fetch lost the run's 6 `down` rows.

## Cause

The restored process heard only a sibling, and marked that it ran and could not learn the run. A mark has no time, so it refuted the gap that the true successor had explained.

## Fix

Since [V9](V9-rewound-to-the-start-of-a-cut.md), a host knows whether its files are a copy. A copy takes the place of the original files, so a mark made on one says nothing against a successor that found the original.

## Cost

If a copy is started on another machine, finds no feed, and the original then returns, that time is `down`. So it already was with an empty disk in place of the copy.

## Test

`GapsTest.AMarkFromARestoredDiskSaysNothingAgainstASuccessorOnTheOriginal`. The tester's script passes, and fails without the fix.

## What the first fix left

A snapshot of the whole file system does not show as a copy. A `kept` run again became `incomplete`, and lost its 10 rows `down`.

The collectors' answer to the mark lists the host's processes. If it has later batches of one that the disk does not know, the process marks again, this time as from a copy.
That needs no new kind of mark. Only the first answer counts, since a process that shows up later may have begun after the mark.
A mark for failed starts is never taken back.

Its cost: a host finds no feed and hears no collector, a clone of its whole volume takes over, and the first then reaches a collector. That time is `down`.

Case V180 and `GapsTest.NorDoesOneWhoseProcessLearntLaterThatItsDiskWasRolledBack` show it.
[V353](V353-rolled-back-host-ends-unheard.md) has a process that ends before any collector answers.
