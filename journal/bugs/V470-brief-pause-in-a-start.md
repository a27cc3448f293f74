# V470: A pause of under 0.25 s in a host's start counts as its own delay

Status: open
Found by: a model's test of 0a775064, the fix of [V410](V410-pause-erases-a-slow-start.md).

## How it showed

Segments lasted 100 ms. A host restarted while its parents were paused for 0.9 s, and was itself paused for 0.22 s as it started. The run was `broken`, with a `slowest_resume` of 3, in 7 tries of 7.
Before that fix it was `kept` in 6 of 6, but `broken` too if no wait followed the pause. In one try, five pauses of 0.2 s gave 6 segments of 200 ms.

## Cause

By reading: until it has a run's settings, a host watches for pauses by the default scenario, which overlooks those under 250 ms. This scenario's limit is 50 ms.
The overlooked pause is a holdup, which a later wait no longer erases.

## Fix

None was built. To watch by 50 ms from the start would give every run excuses that its own scenario does not allow, and so risks a false `kept`. So does undoing the fix of V410.
The fix is to keep the brief pauses aside, and to count those that matter once the scenario is known.

## Cost

None.

## Test

Case V470, which is expected to fail. Its control reads 2, which is the limit, so a fix needs a test that sets the clock.
