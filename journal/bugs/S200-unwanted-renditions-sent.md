# S200: More slots give renditions a lower bitrate

Status: fixed
Found by: a model, in the first trials of real video, before any release.

## How it showed

In the planner's audit, the mean bitrate fell from 114 to 98 kbit/s as the budget rose to 113 slots.

## Cause

The split sent every rendition below the highest, as it must with layers, even one that helped nobody.

## Fix

Renditions that are nobody's target join one by one, where they lower the cost within the promises' limits.

## Test

`Audit/MotleyRenditions`, seed 25.
