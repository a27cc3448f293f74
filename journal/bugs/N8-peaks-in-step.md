# N8: Peaks in step with a nearly periodic trace break the bound

Status: fixed
Found by: an independent tester of the planner, who is a model.

## How it showed

An outage came every 10 s, and every 30th segment was a peak. The bound was 99.63%, and one phone got 580 of
600. Without one stray loss in the trace, no phone missed.

## Cause

Only on an exact period did the worst frame stand for all. Otherwise each peak was taken to meet a random
frame, though a phone keeps which frame meets which segment.

## Fix

Each different segment is swept at every offset, and each start is walked through the run's own sizes. The
worst start counts if the run goes through the trace. In a shorter run it counts if the sizes fall on its frames
worse than chance explains, both at the limit and against the same frames with the sizes in any order.

Letting the worst frame stand for all on any trace is simpler. But one long outage in an hour's trace would then
refuse every budget as soon as sizes vary by 1%.

The tables know nothing of a start, so the search began far too low and its growing steps overshot: 184 slots,
and 65 for 58 in a test. It now bisects back.

## Cost

175 slots for the script, for 144. A certificate takes about a millisecond for each different segment and trace.

## Test

`tests/cases`, case N8. `Audit/NearStep`, in which four of six seeds fail without it.
