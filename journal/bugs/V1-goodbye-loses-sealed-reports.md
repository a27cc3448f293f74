# V1: A host that gets SIGTERM just after sealing loses those reports from its own disk

Status: fixed
Found by: an independent tester, a model.

## How it showed

A host stood still for 4 s, got SIGTERM and SIGCONT, and started again on its sound disk. Up to 5 of its segments stayed unreported for ever.

## Cause

On waking it sealed what was due, and its goodbye noted that in `progress`. With no link open it then ended at once, before the spool had the batches.

## Fix

That of [KA1](KA1-goodbye-leaves-reports-behind.md), at the same cost. A host ends only when two collectors hold all its reports, or one and its spool do, or else after 3.5 s.
It seals nothing in the last 0.75 s of those, which is longer than a spool may take before its disk counts as hanging.

## Test

`tests/cases`, case V1.
