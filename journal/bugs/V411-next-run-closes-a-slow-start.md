# V411: The next run closes a slow host's own life as `down`

Status: fixed
Found by: a model's test of 11b067f0.

## How it showed

A host restarted at 1.5 s of a run of 7 s, and was stuck in its start until the next run was on air. `run` said `incomplete`, and a later fetch `kept`, with every segment `down`.

## Cause

A host closes its predecessor's run when it gets a later run's settings. Only a mark holds that back, and a host that is late to its loop has made none.

## Fix

A host that was once held up for 2 s, the lead, leaves the mark before it enrols in another run. The closing then follows only if that run was on air before the process started.

To mark for any process that is 2 s old was not built. A host that is merely paused or cut off as it starts would then leave its gap unreported for good.

## Cost

The first run stays `incomplete`, and not `broken`, since nothing dates the start by its clock.
It also does if the host started after that run, was held up for 2 s, and heard of no run until the next.
After a `stop` that is so however long ago the first run ended: see [V471](V471-slow-start-after-a-stop.md).
As in V371, those 2 s are more than two segments if these are under 1 s.

## Test

Case V411.
