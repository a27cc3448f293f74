# U13: With a spread, an event widens the interval to 18 points

Status: fixed
Found by: an independent tester of a user's real work, who is a model.

## How it showed

Four seeds gave 70.2% to 70.4%, and the interval was 59.5% to 77.5%.

## Cause

A period began only where the set of events changed. An event's first and last segments are struck in part, and that step counted as chance.

## Fix

A period also begins where an event's part of the block changes. That covers an event that begins in mid-segment with no spread too. The interval is now
69.8% to 70.9%.

An event with shared fades keeps one period. Its segments differ mostly by chance, and periods of one segment each would show none of it.

## Cost

An event with shared fades may still widen the interval by its edges, which errs on the safe side.

## Test

`tests/cases`, case U13. `ASegmentThatIsPartlyStruckDoesNotWidenTheInterval` in `event_costs_test.cpp`.
