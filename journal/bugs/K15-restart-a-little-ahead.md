# K15: A sender that starts again a little ahead reads as an outage

Status: fixed
Found by: an independent reader of the journal and the manual, who is a model.

## How it showed

0 to 14,999 and then 17,000 to 31,999 read 2,000 lost, where the sender had started again and none was.

## Cause

An outage of 2,000 packets gives the very same file.

## Tried first

What could tell now does. A `sent` that has no room for the gap is refused with the line, and `restarts = true` joins
the two parts with nothing lost.

The numbers alone stay open, as no reader can tell the two files apart. Refusing every long gap without `sent` would
turn away each ordinary walk that has an outage, to catch a random base that lands within 3,000 ahead once in 22
restarts. The error makes the plan larger, never smaller.

## Fix

Without `sent` or times, a gap of over 100 that is more than twice as long as any other is refused, since it alone sets the budget. `sent` or
`restarts = false` reads the outage. A shorter gap, or one like the walk's other outages, still reads as an outage.

## Cost

A lone column of numbers with one long outage needs a key.

## Test

`tests/cases`, case K15, and `Traces.ALeapThatSentHasNoRoomForIsNoOutage`.
