# B149: With `shed_peaks` on traces, two more slots can deliver 10% less

Status: fixed
Found by: an independent tester of the recent fixes, who is a model.

## How it showed

At 42, 44, 46 and 48 slots a run got 18.1, 16.3, 16.6 and 20.2 kbit/s. At 5ec6ec6 it got 18.0, 18.7, 19.9 and 21.2. It was the
only fall in about 250 random scenarios. No promise broke.

## Cause

The fix of N21 left out an upper layer whenever the tables said that a promise needed its slots. On a trace, one cover's
correction had made the tables a thousand times too cautious for the others, whose certificates passed anyway.

## Fix

That rule now applies only after the search has failed without it, and the hint says so. We first suspected the fallback with
more room. But that raises every correction, and the stored hint had only one that was high.

## Cost

Where the rule is needed, the failed attempts come first again.

## Test

`tests/cases`, case B149.
