# S525: A comparison held the layers to an event's bearers

Status: fixed
Found by: a reviewer of streams and moves, who is a model, before any release had them.

## How it showed

On LTE with a planned event, one stream beat the layers by 220 slots to 224. The layers truly need 184.

## Cause

The rows leave events out. But the layers kept the sturdy modes that were fixed for the event, while one stream chose its own.

## Fix

All rows are planned anew for the scenario without events, which costs one more search.

## Test

`tests/cli/test_crowd_figures.py`: `test_no_row_of_a_comparison_is_held_to_an_events_bearers`.
