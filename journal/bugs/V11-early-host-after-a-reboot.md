# V11: After a reboot of all machines, a host that starts early leaves its gap in doubt

Status: fixed
Found by: a model's reading of the fix of [T402](T402-early-host-leaves-its-gap.md), and then on processes.

## How it showed

As T402, with the towers' saved clocks void. The earlier run stayed `incomplete`.

## Cause

The host's mark says that it ran and could not learn the run. Only a later run's time shows that the run was over by then, and no node knows that time any more.

## Fix

A host that has no run yet greets its peers with the serial of the last one on its disk. One that hears of a later run than its own leaves no mark, since its own was replaced.

To ask the collectors how long the later run lasted was not built. It proves nothing once the host has waited for longer than that, as in the case.

## Cost

A host that hears only peers which missed the later run too, for over 1 s, still leaves its mark. Nothing in its reach then knows that its run is over.

## Test

`tests/cases`, case V11.
