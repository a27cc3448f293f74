# J81: A run on a cluster accepts more receivers than a host can restart in two segments

Status: open
Found by: the fixer of H14, who is a model.

## How it showed

`run --cluster` accepted 400 receivers on one host, with segments of 100 ms. Killed at once, they took 13 segments to resume, where
the promise is 2. `slowest_resume` reports it truly. A local `run` refuses the same layout.

## Cause

A host starts its receivers one after another. The limit that H14 brought is part of the sizing of a local run, and a run on a cluster
is not sized. That limit also takes 3.5 ms for a start, which is one machine's figure, so a slower machine can miss in a local run too.

## Fix

None was tried. Left to try: each host times its receivers' first start before air time, and reports an obstacle if that took over
two segments. Or it forks them from one that is ready, which would make a start far cheaper.

## Cost

None.

## Test

`tests/bugs`, case J81.
