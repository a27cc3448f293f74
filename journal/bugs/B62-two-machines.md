# B62: On a cluster of two machines, the loss of one leaves the run `incomplete`

Status: fixed
Found by: an independent tester of the fixes, who is a model.

## How it showed

The machine with a tower, a collector, a store member and a host was dead for 4 s. Its phones were `in_doubt`,
where 0.4.0 said `down`.

## Cause

A collector on a tower's machine was no witness unless all three were there. So the other tower's only witness
died with the host.

## Fix

A tower takes all collectors as witnesses if those apart from it share one machine. That also covers two
towers on one machine. A host's own rule is unchanged.

## Cost

On such a layout, a host that can reach no living collector is `cut_off` whichever end of the link failed, as
it already was with all three beside a tower. A cut with relays still needs another host that had the slots.

## Test

`tests/cases`, case B62. `CollectorsApart.OfATowerOutlastTheLossOfAnyOneMachine`.
