# V180: One host's old disk turns a whole, `kept` run into `incomplete`

Status: fixed
Found by: an independent tester, who is a model.

## How it showed

A host was backed up while it was down in a run, and restored after it. The site then started with the hosts first. A fetch lost the run's 6 `down` rows.

## Cause

The restored process heard only a sibling, and marked that it ran and could not learn the run. A mark has no time, so it refuted the gap that the true successor had explained.

## Fix

Since [V9](V9-rewound-to-the-start-of-a-cut.md), a host knows whether its files are a copy. A copy takes the place of the original files, so a mark made on one says nothing against a successor that found the original.

The host could also take its mark back once a collector shows it the successor. That needs a new kind of mark, and fails if the process ends first. It was not built.

## Cost

If a copy is started on another machine, finds no feed, and the original then returns, that time is `down`. So it already was with an empty disk in place of the copy.

A restore that does not show as a copy, such as a snapshot of the whole file system, leaves the same records as a host that truly found no feed. That gap is still unreported.

## Test

`GapsTest.AMarkFromARestoredDiskSaysNothingAgainstASuccessorOnTheOriginal`. The tester's script passes, and fails without the fix.

## Still open, with no case

A snapshot of the whole file system is not known for a copy, so a fetch can still lose that host's rows `down`.
