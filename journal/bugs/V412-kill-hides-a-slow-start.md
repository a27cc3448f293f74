# V412: A kill hides the slow start that it ends

Status: open
Found by: a model's test of 11b067f0.

## How it showed

A host restarted at 1.5 s, and was stuck in its start. At 7 s it was killed, and started again. All 8 segments were `down`, `slowest_resume` was 1, and the run was `kept`.
If it gets on at 7 s instead, the run is `broken`.

## Cause

A process leaves its first trace only once its loop runs. `FailedStarts` drops the time of a start that was killed.

## Fix

None. The supervisor cannot count that time, since it cannot tell a start that is stuck from one that is paused or cut off.

In [an attempt](../patches/word-of-a-stuck-start.patch), a thread leaves the word of a failed start while the loop has yet to run. Each of these was tried once:

| Fault | Result |
|---|---|
| The case | `broken`, with 6 segments, which is right. |
| Only the stuck child is killed | Still `kept`, since a living supervisor hands on its own word. |
| Stuck for 1.4 s, killed, and down for 1.5 s | `broken`, with 4 segments, where it was `kept`. The time down counts as a wait between tries. |

The word would need to say that a kill ended it. And a hanging disk, a likely cause of such a start, would hold up the word too.

## Cost

None.

## Test

Case V412, which is expected to fail.
