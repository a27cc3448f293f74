# Q104: Hosts that share a machine do not notice a neighbour under `nice`

Status: fixed
Found by: two independent testers, both models, at e09af1e2. The second called it Q203.

Busy loops at niceness 1 ran on a machine of two hosts. Nothing moved, and their phones were `missed` for up to 11 segments in a row while other machines had room.

## Cause

Where hosts share cores, the probe counts all time at a lowered priority as their receivers'.

## Fix

[A claim lapses on what was played](../decisions/claims-lapse.md). Phones are now out for one segment. The probe is still blind to it, so that segment is missed, and both scripts' short runs are `broken`.

## What is left

The script of [Q203](Q203-the-first-lapse-takes-all-room.md) passed in only two runs of three.

## Test

Case Q204, and the mishap `ATenthSlowUnseen`.
