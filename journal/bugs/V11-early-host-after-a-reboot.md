# V11: After a reboot of all machines, a host that starts early leaves its gap in doubt

Status: open
Found by: a model's reading of the fix of [T402](T402-early-host-leaves-its-gap.md), and then on processes.

## How it showed

As T402, with the towers' saved clocks void. The earlier run stayed `incomplete`.

## Cause

The host's mark says that it ran and could not learn the run. Only a later run's time shows that the run was over by then, and no node knows that time any more.

## Fix left

None was built. A process that is younger than the recorded part of the later run cannot have run in the earlier one. The host would have to ask the collectors for that length.

## Test

`tests/cases`, case V11.
