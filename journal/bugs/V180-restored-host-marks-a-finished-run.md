# V180: One host's old disk turns a whole, `kept` run into `incomplete`

Status: open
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

[An attempt](../patches/rolled-back-by-a-collectors-word.patch) took the disk for a copy if a collector had later batches of a process that the disk did not know.
Case V180 passed with it, and a tester found nothing in 30 minutes. But cases R2 and P1 then showed a false `kept`: two plain restarts turned a failed feed into `down`.
Why it took those disks for copies was not traced. It was undone, since the old bug is the lesser.

Case V180 is expected to fail. [V353](V353-rolled-back-host-ends-unheard.md) is a variant that the attempt did not cure either.
