# B240: Whole seconds beside sequence numbers seem to skip rows after an outage

Status: fixed
Found by: an independent tester of the recent fixes, who is a model.

## How it showed

A sound capture of `time,seq` was refused, and the offered `skips` gave 195 losses for 150. 0.4.0 read it.

## Cause

The first row after a gap was taken for the first of its second. The rows then seemed early, and the next second seemed
to leap.

## Fix

A tick may have begun anywhere in the gap before its first row, so later ticks are compared with the latest such start.
Generated files then showed a second kind, in which a thin tick of a burst was a skip. Beside sequence numbers, only a
tick with no row at all can hide a turn, so only such a gap counts.

## Cost

A sender that pauses without leaving a tick empty is no longer refused. No packet is lost in such a pause.

## Test

`tests/cases`, case B240.
