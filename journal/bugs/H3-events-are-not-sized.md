# H3: The crowd that `run` advises misses during the scenario's own event

Status: fixed
Found by: an independent tester of the hosts, who is a model.

## How it showed

A group that loses 0.2%, and 40% during an event, was advised 72,000 to 81,000 phones. The event's four segments had 48,000 to 75,000 misses.

## Cause

Sizing picked the segments to time by their bytes alone. A phone that loses more has more to solve.

## Fix

Each kind of weather also names its largest segment: by the share of slots that events and shared fades take, whether the loss
comes late in the block, and whether bits flip. The worst weather alone would not do, since a phone gives up a layer that it
cannot get, and is then cheap. The kinds come from commit a9fce7b, which drew every segment's fades. Here a very long run is
sampled, with each event's start, middle and end.

## Cost

Up to 0.2 s of trial for each kind, and a smaller crowd where there are events or shared fades.

## Test

`tests/cases`, case H3, and `DearestSegments.AreFoundWithFewTrialsInALongRun`. [A search](../decisions/dearest-segments.md) has since replaced the kinds of weather.
