# G4: A run that an event broke still says "Every group keeps 99%"

Status: fixed
Found by: an independent tester of the pages, who is a model.

## How it showed

Both groups were at 93%, and the card of headroom said that every group keeps 99% with video 1.38 times as large.

## Cause

Headroom is predicted on the channels without events, and the card stated it as a fact of the run.

## Fix

The card says that it is the planner's expectation under this plan, and that it leaves events out where the run had any.

## Cost

None.

## Test

`test_headroom_says_that_it_leaves_events_out` in `tests/cli/test_report_page.py`.
