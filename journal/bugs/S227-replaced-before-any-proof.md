# S227: A host that is replaced before any proof stays unreported

Status: open
Found by: reading, while the rule for [lost hosts](../decisions/lost-hosts.md) was built.

## How it showed

A host vanished without notice, and a successor started on an empty disk 1 s later. 600 outcomes were unreported, so `run` used all of `--wait`, and said `incomplete`.

## Cause

A proof needs a block that left after the host's links had closed, and before its successor's opened. That takes up to 12 s.

## Why it is open

The rule keeps a host unreported unless it is proved gone. Calling such a short silence `in_doubt` would be sound, since those are misses, and takes one condition in `Inquest::look_into`.
But lost reports would then no longer make a run `incomplete`, which the schedule of wiped disks demands.

The case and that schedule, `hosts_lose_disks`, strike the same fault: a kill, and a start on an empty disk 1 or 2 s later. One demands that nothing is unreported, and the other that nothing is in doubt.
So this is a choice of promise, and the manual makes the schedule's: a gap that nothing accounts for is unreported. The successor's record cannot account for it, since the old disk may still hold batches.

## What was tried

[The patch](../patches/doubt-a-quick-replacement.patch) adds that condition. The case then passes. The schedule fails, with 540 outcomes in doubt that the promise says are unreported. Each ran once.
In a long run those would pass for a few misses, so a run with lost reports would be `kept`, and nobody would be told to fetch the old disk. It was not kept.

## Test

`tests/cases`, case S227.
