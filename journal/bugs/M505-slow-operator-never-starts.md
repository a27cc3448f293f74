# M505: An operator that is short of CPU never reaches its hosts

Status: fixed
Found by: an independent tester of release 0.5.0, who is a model.

## How it showed

With an eighth of a core, `run` called 200 sound hosts out of reach until `--wait` ended.

## Cause

It began over 600 handshakes at once. One turn of its loop then took longer than a link may be silent, so the nodes closed the links that
had opened, and it dialled those again.

## Fix

At most 16 dials begin in a turn of the loop, which paces them by the speed of the process. A limit on handshakes under way was not
built: paused or dead hosts would hold its places for seconds. Longer timeouts would only move the size at which it fails.
The same operator was then on air after 26 s, and the run was `kept`. That was measured once.

## Cost

None for a node, which seldom dials so many at once.

## Test

The tests of `DialQueue`.
