# B43: Where sizes vary, the advice switches off a layer that the run sent

Status: fixed
Found by: an independent tester of the recent fixes, who is a model.

## How it showed

Layer 3 reached 86% of the outcomes, and none under the advised settings. The fix of G1 held only for constant sizes.

## Cause

A layer above every target got what the run's budget had for it with all layers at their largest. There it has no room.

## Fix

The run is planned with its own sizes. Of the segments that send the layer, the one with the median of packets for its bytes is
scaled to the layer's largest size.

Our first two tries kept a fixed spread, and changed nothing. With `spread_ms = 750` the planner never sends this case's layer 3, though it
does with a spread of its own choice. 0.4.0 gives the same mean bitrate there. We suspect the fallback in `best_bitrate` to the plan for the promises
alone, and did not follow it up. The advice now leaves the spread to the planner for this purpose.

## Cost

The advice plans the run's real sizes once more, with its faster codes. That was not timed.

## Test

`tests/cases`, case B43.
