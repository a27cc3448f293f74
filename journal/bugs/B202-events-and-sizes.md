# B202: Where an event meets sizes that vary, 38 intervals of 40 leave out the mean

Status: fixed
Found by: an independent tester of the planner's fixes, who is a model.

## How it showed

An event of one segment cost 0 to 10% of a short run, by the size that the seed drew for that segment.

## Cause

The step at an event's edge is not counted as chance, and a period of one or two segments shows no scatter of its own.

## Fix

For up to four segments of each event, both limits allow for a quarter of the square of the most that the event adds to the failure
at any size. A longer event shows its own scatter. Allowing for all its segments would make a match's half-time several times too wide.
None of the 40 intervals now misses.

## Cost

18 more evaluations for each such plan and event. Those intervals are wider than they need be.

## Test

`tests/cases`, case B202.
