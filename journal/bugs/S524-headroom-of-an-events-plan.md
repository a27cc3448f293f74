# S524: The report's headrooms were those of an event's plan

Status: fixed
Found by: a reviewer of streams and moves, who is a model, before any release had them.

## How it showed

With a planned event from 0 s, the page let a group lose 73%, where `plan` said 50%. For another it said 22%, against 42%.

## Cause

Where sizes are constant, the page takes one segment's plan for all. That was the first.

## Fix

With planned events, its headrooms and curves are for the plan without them.

## Test

`tests/cli/test_crowd_figures.py`: `test_the_reports_headroom_is_not_that_of_an_events_plan`.
