# V450: With short segments, a slow start of under 2 s can pass for `down` as the run ends

Status: fixed
Found by: a model's test of the fix of [V410](V410-pause-erases-a-slow-start.md).

## How it showed

Segments lasted 200 ms. A restarted host was stuck for 1.4 s, until after the run's end, and then heard a collector before any parent. `run` said `kept`, and a fetch 3 s later `broken`.
Before the fix of V410 the fetch said `kept` too.

## Cause

It is what [V371](V371-slow-start-outlasts-the-run.md) and [V411](V411-next-run-closes-a-slow-start.md) leave. Without a clock, a host closes its predecessor's run unless it has itself taken 2 s.
That is two segments only if these last 1 s, and its disk does not say how long they were.

## Fix

That of [V412](V412-kill-hides-a-slow-start.md). The towers know how long a segment is, and have the word while the start is still stuck, so it no longer matters who closes the gap.

We had meant to keep the segment's length in `progress`, and to close a run only within two segments. That was not built. It would have left the run `incomplete` where it is `broken`,
and spread [V471](V471-slow-start-after-a-stop.md) to every start that takes two short segments.

## Cost

None beyond V412's.

## Test

Case V450, which now reads `broken` with 6 segments.

## What remains

The towers hear of a hold only after 0.4 s. With segments of under 0.2 s, a shorter one can be too slow, and still pass for `down` if it outlasts the run.
