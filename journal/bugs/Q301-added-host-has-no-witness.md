# Q301: No witness hears a host from `add-hosts`, so it hangs and the run is `kept`

Status: fixed
Found by: an independent tester, a model.

## How it showed

An added host restarted on a disk that hung, and was killed 5.5 s later. The run was `kept`, with that time as `down`. With a host from `init` it is `broken`.

## Cause

The towers looked the caller up among the nodes of their own `cluster.toml`, and dropped its link in silence.

## Fix

Every link's peer is looked up by `Layout::certified`, which knows added hosts. `Layout::find` is left for names that users give. The other six places admitted no host anyway. It has no cost.

## Test

`tests/cases`, case Q301.
