# K1: A receiver that is frozen with no stop signal counts as `missed`

Status: fixed
Found by: a reader of the project's own manual and journal, who is a model.

## How it showed

A receiver that a debugger holds for 4 s breaks the run.

## Cause

A host heard only of stop signals. A receiver that neither runs nor waits for a CPU may also be waiting for
memory, which is overload, so standing still is no evidence. A watch of its scheduler counts was tried in an earlier
release, and called overload a pause.

## Fix

The host asks the kernel outright: state `t` in `/proc` is a debugger's stop, and a control group of either version
says whether it is frozen. Overload gives neither. Such a hold is a pause like one by a signal.

The question was whom to ask about. Asking about all receivers at every look would take a core for every few thousand.
Asking about those that are behind would make absence depend on the decode. So each receiver now writes down when it next
means to run, and the host looks only at those for which that time is past. A hold is dated from that time, or from
when the receiver was last seen free. The first form wrote an instant of the boot clock, and the pool's test showed it to go
stale when run time leaps. It is now a run time.

## Cost

One store for each step of a receiver. For one that is busy or starved, the host reads a file in `/proc` every 150 ms, and
of 64 receivers at most at each look. That was not measured. A hold that ends before the receiver is due costs nothing and
is not seen. On a kernel without `schedstat`, a frozen *host* is still not excused.

## Test

`tests/cases`, case K1. `ReceiverPoolTest.OneThatADebuggerHoldsIsPausedUntilItLetsGo`. The freezers are tested only on
made-up files, in `MachineTest.AProcessIsHeldByADebuggerOrAFreezerAndNotByWaiting`.
