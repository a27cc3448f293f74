# V116: Where sizes vary at a planned event's edge, `predicted` is wrong

Status: fixed
Found by: the case T700.

## How it showed

In 6 of 490 seeds of the case T700, more misses were predicted than `simulate` gave. Four of them also had [V230](V230-predicted-at-the-worst-seat.md).

## Cause

Each segment of an event began from the mean failure of all its sizes, and [V43](V43-brief-event-prediction.md) scaled that
at an edge. A peak at the edge so left most of its failures with the other segments. The opposite can happen too: smaller segments at the edge
take failures away from peaks within.

## Fix

Where sizes vary, a segment at an edge begins from its own failure, and is left out of the mean of the others.

## Cost

One more evaluation for each group in a segment at an edge.

## Test

Case V116.
