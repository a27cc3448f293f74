# S227: A host that is replaced before any proof stays unreported

Status: open
Found by: reading, while the rule for [lost hosts](../lost-hosts.md) was built.

## How it showed

A host vanished without notice, and a successor started on an empty disk 1 s later. 600 outcomes were unreported, so `run` used all of `--wait`, and said `incomplete`.

## Cause

A proof needs a block that left after the host's links had closed, and before its successor's opened. That takes up to 12 s.

## Why it is open

The rule keeps a host unreported unless it is proved gone. Calling such a short silence `in_doubt` would be sound, since those are misses, and takes one condition in `Inquest::look_into`.
But lost reports would then no longer make a run `incomplete`, which the schedule of wiped disks demands.

## Test

`tests/cases`, case S227.
