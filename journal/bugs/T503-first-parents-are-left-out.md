# T503: In a pool that is not full, a host resumes late, and the run is `kept`

Status: fixed
Found by: an independent tester, a model.

## How it showed

One of ten hosts in a pool of 200 needed 0.46 s, and sat out five segments of 100 ms that began after its restart.

## Cause

It dialled its parents in the full pool's tree, which never ran, and searched only after 0.4 s. Time spent dialling in vain passes for a
network that is away.

## Fix

If no parent's machine has answered after 10 ms, the host asks a tower for the run, and after 10 ms more the other. The run names its real
parents. The same host now sits out one segment.

We did not keep the tree on disk, which does nothing for an empty disk, nor skip parents with no address, which does nothing for listed
hosts that are left out.

## Cost

At most two more handshakes for a starting host below the first tier. A dial is given up if a distant parent answers first.

## Test

`tests/cases`, case T503.
