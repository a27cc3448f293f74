# T512: A fault at a host that was left out counts as tried

Status: fixed
Found by: an independent tester, who is a model.

## How it showed

One host of ten started late. Its kill touched no outcome, and the first line was a plain `kept`.

## Cause

Any open link to a supervisor counted as a strike.

## Fix

Such a fault is not ordered, so it has no record and counts as not tried. Waiting for that host was rejected, since a run is promised to
start without a tenth of them.

## Cost

None.

## Test

`DrillTest.SparesAHostThatWasLeftOut`.
