# V450: With short segments, a slow start of under 2 s can pass for `down` as the run ends

Status: open
Found by: a model's test of the fix of [V410](V410-pause-erases-a-slow-start.md).

## How it showed

Segments lasted 200 ms. A restarted host was stuck for 1.4 s, until after the run's end, and then heard a collector before any parent. `run` said `kept`, and a fetch 3 s later `broken`.
Before the fix of V410 the fetch said `kept` too.

## Cause

It is what [V371](V371-slow-start-outlasts-the-run.md) and [V411](V411-next-run-closes-a-slow-start.md) leave. Without a clock, a host closes its predecessor's run unless it has itself taken 2 s.
That is two segments only if these last 1 s, and its disk does not say how long they were.

## Fix

None was built. A shorter limit for all runs would make a run `incomplete` whenever a host starts on a busy machine, and nobody has the run's time any more.
The fix is to keep the length of a segment with the host's progress, which changes that format.

## Cost

None.

## Test

Case V450, which is expected to fail.
