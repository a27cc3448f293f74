# M602: Sizing ignores a control group's `memory.high`

Status: fixed
Found by: a reviewer of the code, who is a model.

## How it showed

By reading. Under systemd's `MemoryHigh`, `run` accepted processes that need more. The kernel then puts their allocations to sleep, and the misses would count against the cell.

## Cause

Free memory was read against `memory.max` alone.

## Fix

The lower of the two counts, in each group above the process. Version 1's soft limit does not, since it holds only while the whole machine is short.

## Cost

None.

## Test

`MachineTest.MemoryEndsWhereAGroupWouldBeThrottledOrKilled`.
