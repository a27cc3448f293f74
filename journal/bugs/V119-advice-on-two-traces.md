# V119: Where two traces strike a phone, the advice can leave the run broken

Status: fixed
Found by: a model's reading of the planner.

## How it showed

An event's trace had stray losses, and an outage of 1.6 s in every 10. The advice was 38 slots, and the run stayed `broken`. It is now 150, and `kept`.

## Cause

The second trace was planned as exponential fades with its mean loss and its mean outage.

## Fix

The advice lays a phone's traces over each other at eight offsets, and plans for that replay. Beside a radio link, where the planner follows no trace, it takes
`fit`'s model of them. That model was not taken everywhere, since exponential fades of that length can leave no budget that is enough.

## Cost

Up to 10 MB for each such channel and mode.

## Test

Case V119.
