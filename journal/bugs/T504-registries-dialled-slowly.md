# T504: After nodes have moved, a host resumes late, and the run is `kept`

Status: fixed
Found by: an independent tester, a model.

## How it showed

With all of the back end moved but one member, a restart took 1.16 s, and four segments of 250 ms were `down`.

## Cause

The host tried the six listed registries 200 ms apart, and its other links then waited out their pauses.

## Fix

A starting process dials one more every 10 ms until a machine answers, and then gives up the later dials. News of a move makes the other
links dial at once. The same host now sits out no segment.

Addresses on disk would do nothing for an empty disk, and can go stale. Dialling all six at once would give the members a handshake for each host.
A hung process at a listed address still holds up the search for 0.7 s.

## Cost

A host that starts 30 ms before every collector may follow a member's registry. That took 0.6 s before.

## Test

`Registries.AreAllDialledWithinAFewStaggersOfAStart` and `Registries.AreFoundPastAnAddressThatAnotherNodeHasTaken`.
