# K5: Above 134 MB/s, a cut of 1.2 s can cost slots

Status: fixed
Found by: a review of the limits that the docs admit, by a model.

## How it showed

At 320 MB/s, a cut of 1.2 s left 8 outcomes of present phones without slots.

## Cause

The lead shrank to hold at most 256 MiB, here to 0.84 s. But a cut under 1.5 s excuses nothing, because the lead is meant to absorb it.

## Fix

The lead is always 2 s. The cap counted idle slots as full, though they travel empty. And a node holds only what a tower has
really encoded within the lead, so the schedule's nominal rate never was its memory.

## Cost

Above 134 MB/s each tower and host holds more: 2 s of the stream. A local `run` counts that. Not measured on a full stream of that rate.

## Test

`tests/cases`, case K5. `FeedSchedule.EveryStreamLeavesEarlyEnoughToOutlastACutThatExcusesNothing` replaces a test that required
the shorter lead.
