# V470: A pause of under 0.25 s in a host's start counts as its own delay

Status: fixed
Found by: a model's test of 0a775064, the fix of [V410](V410-pause-erases-a-slow-start.md).

## How it showed

Segments lasted 100 ms. A host restarted while its parents were paused for 0.9 s, and was itself paused for 0.22 s as it started. The run was `broken`, with a `slowest_resume` of 3, in 7 tries of 7.
Before that fix it was `kept` in 6 of 6, but `broken` too if no wait followed the pause. In one try, five pauses of 0.2 s gave 6 segments of 200 ms.

## Cause

A host watched only for pauses that excuse a phone, which by default last 250 ms or more. A shorter one was a holdup of its own.

We first read this scenario's limit as 50 ms. That was wrong: the limit follows the deadline and not the segment, and its deadline is 1 s.
So [the planned fix](../patches/brief-pauses-set-aside.patch), to keep brief pauses aside and count those that matter to the scenario, failed in 4 tries of 4, with 3 or 4 segments.

## Fix

Until it has a run's settings, a host watches for all pauses of 50 ms or more. One that is too brief to excuse a phone still excuses none, and is only left out of the host's own delay.

The watch also used to join all pauses between two looks into one, together with any holdup between them. It now joins only those that are less than its shortest pause apart.

## Cost

A host that has no run yet wakes 40 times a second for that watch, where it was 8.

## Test

`ContactLogTest.ABriefPauseIsLeftOutOfTheHostsOwnDelayAndExcusesNothing`, and case V470. On one core of a machine that was busy with builds, the case passed 23 times of 24.
In 18 of those we logged the host's delay, which was 50 to 144 ms, where 200 ms is too slow. The failure had no such log, and was not traced.

## What remains

A brief pause in the few milliseconds between the settings and the receivers' start still counts, as does one while a killed receiver restarts.
