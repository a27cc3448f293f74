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

## What remains

The first script later failed once in four runs on a busy machine, so we measured it again. Ten hosts of a pool of 200 shared two cores with the back end, segments lasted 100 ms, and the run was forced.
One host restarted 12 times, half of them beside a busy loop.

| | |
|---|---|
| From the command to the instant from which the host counts | 19 to 47 ms |
| Its own delay from then on | 171 to 409 ms, all of which it counted |
| Restarts that sat out over two segments | 6 |
| Those of them that it counted as two | 1, with 33 and 185 ms |

So no wait is excused wrongly any more, and both runs were `broken`. What hides a third segment is the time to load the program, which [B63](B63-start-dated-late.md) leaves as `down`.
It matters only if the rest of the start comes within that time of the limit.

No fix was tried. The kernel's count of the thread's time on a CPU and in a run queue would date the load without any pause in it. But it includes the work of a wrapper that ends in `exec`,
so it is sound only under our own supervisor, and the sizing of restarts would have to allow for it.
