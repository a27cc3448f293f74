# B200: An event after the run's end widens the interval

Status: fixed
Found by: an independent tester of the planner's fixes, who is a model.

## How it showed

30 segments of the half-time example gave lower limits of 97% and 92.7% for shares of over 99.7%.

## Cause

[N31](N31-interval-and-seats.md)'s first fix added up the events' lengths without asking when they are. The allowance for an event's
fades had the same slip since 611951c.

## Fix

Both count only the run's segments that an event strikes.

## Cost

None.

## Test

`tests/cases`, case B200. The tester's event was mild, and [B201](B201-harmless-event-widens.md)'s fix alone would pass that, so it is a hard one now.
