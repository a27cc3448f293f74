# B5: A walk's speed, distance or position gets a sound file refused

Status: fixed
Found by: an independent tester of the fixes, who is a model.

## How it showed

A speed of 0 while the walker stood was taken for a mark of loss. A distance in tenths and a latitude each second were
taken for receivers in turn.

## Cause

By their values alone, these are just what the guards look for. A steady walk steps like a clock.

## Fix

The heading tells. A position or distance is no clock, unless `skips` names it, and a speed or distance of 0 is no mark.
Empty cells and words in them still are.

Sparing a 0 that its neighbours run into was rejected: a fix each second drops to 0 at once, and fading strengths run
into true marks.

## Cost

Under another heading, or none, such a column is still asked about. A link's speed of 0 no longer counts as a mark.

## Test

`tests/cases`, case B5. `Traces.AWalkersPlaceAndSpeedAreNeitherClocksNorMarks`.
