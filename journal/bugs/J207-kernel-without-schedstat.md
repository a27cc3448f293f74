# J207: On a kernel without `schedstat`, a paused host breaks the run

Status: fixed
Found by: the fixer of the verdict, who is a model, from a limit that the manual admitted.

## How it showed

With that file hidden from a host, a pause of 4 s gave 792 `missed` outcomes and `broken`.

## Cause

Without the kernel's counts the host noticed no gap at all.

## Fix

It notices that it overslept, and calls that a stall. A stall may be a pause or overload, so it excuses nothing, and puts the misses that it touches in doubt.

## Cost

On such a kernel, overload that holds the host itself up for 50 to 250 ms is in doubt too.

## Test

`tests/cases`, case J207. `ContactLogTest.AStallThatMayHaveBeenOverloadIsNoExcuse`.
