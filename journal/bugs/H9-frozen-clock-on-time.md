# H9: Segments decoded after their deadline are on time, if the host froze with its clock

Status: fixed
Found by: an independent tester of the hosts and the feed, who is a model.

## How it showed

Hosts were frozen with their clocks five times. 2,800 outcomes of segments that lay wholly within a freeze
were present with every layer.

## Cause

A host asked for the time once a second, and meanwhile played and sealed the slots that it held by its stale
clock.

## Fix

It now asks as each turn ends, and waits up to 250 ms for the answer before its last batches. A leap pauses
everything from 1 s before the last answer that agreed. Batches that were sealed by then are named in a mark,
and the verdict counts them as `paused`.

The first idea was to hold batches back until the clock is confirmed. But a freeze often breaks the links, so
no bounded wait is enough, and held batches would turn a plain cut and kill into a gap. The mark needs no
wait. One window was left: the host dies, or the run ends, before any peer answers. That was J34.

## Cost

One more question to each parent for each segment, ten a second at most. A leap excuses up to 2 s more than
the freeze lasted.

## Test

`tests/cases`, case H9. `HostRunTest.WhatWasSealedBeforeALeapShowedIsMarkedAsFrozen`,
`VerdictTest.SegmentsThatAHostMarksAsFrozenArePaused`.
