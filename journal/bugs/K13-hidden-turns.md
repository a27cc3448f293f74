# K13: An outage hides whole turns of a narrow counter

Status: fixed
Found by: an independent reader of the journal and the manual, who is a model.

## How it showed

30,000 numbers of 8 bits with 300 missing in a row read 44 lost, with status 0. With `sent` the other 256 became a
second outage, at the end.

## Cause

The numbers alone are the same for an outage of 44 and of 300.

## Fix

Below 16 bits a trace needs `sent`, a column of times, or the user's word in `short_outages`. Whole turns that `sent`
shows go into the longest gap, which is where they most likely were, and the cautious place for them.

Asking only where a gap stands out would have spared clean files the key. It was dropped as a guess: an outage of 256 to
260 packets leaves no such gap. `sent` alone would not do either, since the files of a glob differ in length.

## Cost

Every trace with `wrap_bits` below 16, and neither `sent` nor times, needs one more key. At 16 bits nothing is asked,
though an outage of 65,536 packets hides as well.

## Test

`tests/cases`, case K13, and `Traces.WholeTurnsOfANarrowCounterNeedSentOrATime`. Three tests of narrow counters now give
the key, and expect the same losses.
