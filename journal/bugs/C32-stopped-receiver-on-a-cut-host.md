# C32: A stopped receiver on a host that lacks slots holds up the seal

Status: fixed
Found by: an independent tester of the core, who is a model.

## How it showed

With a deadline of 3 s, a cut, a stopped receiver and a kill left two segments unreported.

## Cause

A host waited for absent phones wherever it lacked slots, since the verdict may find them present.

## Fix

It waits only if it has no excuse for those slots.

## Cost

If the excuse is not proven, a stopped phone's miss is in doubt or off air, although it might have woken before its deadline.

## Test

`tests/cases`, case C32.
