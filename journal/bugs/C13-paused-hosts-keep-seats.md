# C13: Paused hosts keep the towers' seats, and healthy hosts starve

Status: fixed
Found by: an independent tester of the core under load, who is a model.

## How it showed

Sixteen of 28 hosts paused. The other twelve had no feed for 2.7 s.

## Cause

Seats went to the lowest hosts with an open link, and a silent link stays open for 3 s, which is longer than
the lead.

## Fix

A child that has been silent for 0.8 s gets a seat only if one is left.

## Cost

None with up to 16 children.

## Test

`tests/cases`, case C13. `Feed.ATowerSeatsOnlyTheLowestHosts`.
