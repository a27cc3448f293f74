# KA12: Advice may overshoot on a planned event

Status: fixed
Found by: a model's reading of the journal and the manual of c1d3c1c7.

## How it showed

In [streams](../decisions/streams.md), fixed packets were advised at 2,754 slots and the planned event at 1,589, though at other risks.

## Cause

The risks differed because of [S410](S410-tiny-group-keeps-its-risk.md). The rest is no bug: fixed packets must carry each layer's peak through the event.

## Fix

None beyond that one. On the three cameras with 600 phones, 30 segments and 10 s at a loss of 0.3, the advice now offers 2,201 slots with fixed
packets, and 1,800 with the event planned. Both have a risk of at most 1%.

## Cost

None.

## Test

Case KA12, a trial that passed from the start.
