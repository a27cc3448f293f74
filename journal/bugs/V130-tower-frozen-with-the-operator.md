# V130: A tower that froze with the operator and the hosts confirms late decodes

Status: fixed
Found by: a model's reading of [B123](B123-frozen-operator-confirms.md).

## How it showed

One machine held the hosts, `run` and a tower, and froze with its clock for 3 s just before the last segment. The members' answers were 0.9 s late.
All 400 outcomes of that segment were on time, 2 times of 2. With prompt members, the frozen tower was put right in time, 4 times of 4.

## Cause

The operator gave its reading as soon as one tower agreed, and the tower on its own machine always answers first.

## Fix

The operator hears the second tower too, until that has been silent for 0.4 s. If it is ahead, readings wait 1.4 s, in which the first asks
the members. They put it forward, or else the second has a fast clock.

Letting such a reading speak for one tower alone lost by reasoning: a plain cut of one tower would cost a mark for every batch.
If two members freeze too, most keepers have stood still, and so has run time.

## Cost

Readings come at the pace of the farther tower, up to 0.4 s. When a tower is lost, that long's batches can need a mark.

## Test

`tests/cases`, case V130, and the last two `HeldReadingsTest`s.
