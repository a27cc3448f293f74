# Z200: Under a backlog, a lane passes one receiver over until its deadline

Status: fixed
Found by: a model's run of 084e8ae8 on 48 rented hosts, with 40 receivers on 5 cores each.

## How it showed

One of two runs at `--fit` missed 3,958 of 150 million outcomes, while about half of the cores' time was stolen. They were all the phones of three receivers,
in one segment each. One of those hosts had finished the rest of that segment 0.8 s before the deadline.

## Cause

By reading. A receiver gave way to an earlier segment only when it moved on within [its lane](../decisions/lanes.md). One that left called any that waited,
and that one entered with whatever segment it had. Those that wait also look again now and then, which shuffles their order.
So one could lose every turn to the next segment's work. It took the [extra head start](../decisions/stalled-cores.md) to open two segments at once under the default deadline.

## Fix

Whoever enters a lane first calls any that waits with an earlier segment. The futex tells only 32 segments apart, so two receivers that are 16 apart would
call each other without end. Where 14 or more segments are open at once, the old rule therefore stays. **With the extra head start, that is for segments of 76 ms or less.**

## Cost

One more system call for each turn.

## Test

`LaneTest.TheEarlierSegmentGoesFirstEvenIfAnotherWasCalled`, which fails without the fix. The run on rented hosts was not repeated.
We could not bring the bug out on two vCPUs: under bursts of 1.1 s, 16 receivers missed in three runs of eight both with the fix and without, and were at work until the deadline in each of those.
