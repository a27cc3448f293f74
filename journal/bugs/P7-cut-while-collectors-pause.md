# P7: A host that is really cut off breaks the run if the collectors pause

Status: fixed
Found by: an independent tester of the promises, who is a model.

## How it showed

A cut of 6 s was `kept`. With the collectors paused for 3.5 s of it, 720 outcomes were `feed` and the run
`broken`.

## Cause

A cut that no collector proved was taken as refuted.

## Fix

It is `in_doubt`. A host whose feed alone failed leaves the same evidence then.

## Cost

The run is `incomplete`, not `kept`.

## Test

`tests/cases`, case P7. `MissingSlots.OrUnlessATowerHeardACollectorThatTheHostAskedInVain`.
