# N31: In a small group with a range of losses, the interval leaves out the mean in up to 60% of the runs

Status: fixed
Found by: an independent tester of the planner's figures, who is a model.

## How it showed

Five phones on losses of 0 to 40% gave 99.96% to 100% under 12 seeds of 20. The mean over all seeds is 99.58%.

## Cause

The variance between phones came only from those that were dealt. A seed that deals no bad seat shows none.

## Fix

The integral that gives the mean failure over the seats also gives its square, at no further cost. The lower limit allows for that
variance, as it did for a trace's spots. The phases of `step_ms` are seats in this sense too. None of the 20 intervals now misses.

That is the variance on the channel without events, and the same tester suspected the rest: a seat that fails only under an event.
It showed. Where phones differ, the lower limit now also allows for an unmet phone in the worst seat under the events. That covers a
trace's bad stretch under one too (K20). The first try charged it with every segment of every event: see
[B200](B200-event-after-the-end-widens.md) and [B201](B201-harmless-event-widens.md).

## Cost

A verdict makes that integral for four plans of each group whose phones differ. Such intervals are wider, also for runs stored earlier.

## Test

`tests/cases`, case N31, and `RareMisses.ASeatCountsInEverySegment`.
