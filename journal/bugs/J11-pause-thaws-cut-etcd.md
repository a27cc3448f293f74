# J11: The end of a pause thaws the etcd of a member that is still cut

Status: fixed
Found by: an independent tester of the cluster, who is a model, by reading.

## How it showed

A member that is cut and paused at once would serve again when the pause ends, with its cut still on.

## Cause

A cut stops etcd with one signal. The end of a pause continues the node's whole process group.

## Fix

The member repeats the signal at each tick for as long as it is cut.

## Cost

etcd may run for up to one tick, 50 ms, after the pause.

## Test

`StoreTest.TheEtcdOfAMemberThatIsCutOffStaysFrozenAfterAPause`.
