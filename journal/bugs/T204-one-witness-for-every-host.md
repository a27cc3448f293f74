# T204: On three machines, one collector's death puts a host that has left in doubt

Status: fixed
Found by: an independent tester of hosts and the feed, who is a model.

## How it showed

A host said goodbye, and the only collector without a tower died later. The host was `in_doubt` from then on, and the run was `incomplete`.

## Cause

As in [T205](T205-no-witness-taken-for-a-cut.md), hosts left out the collectors beside the towers. So no host seemed to have heard one that called the roll.

## Fix

A batch names every collector that it heard on another machine. On two machines that can still be none, which the fix of
[T105](T105-goodbye-needs-another-host.md) covers.

## Cost

None.

## Test

`FaultSweep.NorDoesAGoodbyeBesideRestartsOrALostCollector`, on one to four machines. `tests/cases`, case T204.
