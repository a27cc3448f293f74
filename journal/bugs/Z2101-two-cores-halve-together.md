# Z2101: A crowd fitted to two cores had no room when both slowed

Status: fixed
Found by: CI at 57a39bf5, in case C2.

## How it showed

`--fit` took 58,000 phones on two cores. They missed nothing after two pauses. After the third they missed 4.5% and 6.3% of two segments, with a backlog of 995 ms.

## Cause

A phone had been timed at 13.5 µs. Five timings of the same command, beside other work, gave 16 to 23 µs, and the misses fit a spell at about 28.
We infer that spell from the backlog, and did not see its cause. A rented core [halves](../decisions/run-sizing.md) while its other thread is busy.

`--fit` took three fifths of the accepted crowd, which is 48% of the cores. At half the speed that is 96%, with nothing left to work off the backlog of a pause.

We first suspected that the trial times a cheaper phone than the run plays. A profile ruled that out: receivers took 20 µs where 18.3 had been timed.

## Fix

Where a host's machine has at most two cores and there are no stand-ins, `--fit` and the advice take half of the accepted crowd. At half the speed it is then still accepted.
That costs such a machine a sixth of its fitted crowd. The case is unchanged.

Larger machines keep their share. We have not seen all of their cores halve together, and a machine with stand-ins has room for a lost host, which serves a slow spell too.

A host that wakes also plays a segment from which it is absent anyway. [Skipping that](../measurements/margins-of-0.8.md#margins) would have saved this one run too, and was not tried.

## Test

`Dealer.ACrowdFittedToTwoCoresStillFitsAtHalfTheirSpeed`, and case C2.
