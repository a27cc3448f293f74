# S180: A rendition that is smaller than the one below hangs the planner

Status: fixed
Found by: planning capped renditions, before any release had either.

## How it showed

`plan examples/tight-cell.toml` with `renditions`, `capped`, `variation = 0.5`, 200 segments and 1,319 slots did not end.

## Cause

A rendition is worth the bytes that it has more than the one below. In one segment that can be negative, and then so can the cost.
The split takes any move that leaves less than 0.999998 times the cost. Below zero a move that gains nothing passes, and so does the move back.

## Fix

No rendition is worth less than nothing, so no cost is negative. Nor does the planner now gain by starving such a rendition.

## Test

`SegmentCost.MissingARenditionThatIsSmallerThanTheOneBelowGainsNothing`.
