# V412: A kill hides the slow start that it ends

Status: fixed
Found by: a model's test of 11b067f0.

## How it showed

A host restarted at 1.5 s, and was stuck in its start. At 7 s it was killed, and started again. All 8 segments were `down`, `slowest_resume` was 1, and the run was `kept`.
If it gets on at 7 s instead, the run is `broken`.

## Cause

A process leaves its first trace only once its loop runs. `FailedStarts` drops the time of a start that was killed.

## Fix

A second thread watches the start, and tells the towers for how long it has been held, less its pauses. They date that, and mark it in their own reports.
So the word is safe before any kill, and needs neither the host's disk nor a successor. See [the decision](../decisions/witnessed-starts.md).

[An earlier attempt](../patches/word-of-a-stuck-start.patch) had that thread leave the word of a failed start on disk. Each of these was tried once:

| Fault | Result |
|---|---|
| The case | `broken`, with 6 segments, which is right. |
| Only the stuck child is killed | Still `kept`, since a living supervisor hands on its own word. |
| Stuck for 1.4 s, killed, and down for 1.5 s | `broken`, with 4 segments, where it was `kept`. The time down counted as a wait between tries. |

## Cost

One more thread while a host starts, and three handshakes once it has been held for 0.4 s.

## Test

Case V412, which now reads `broken` with 6 segments. `SlowResumes` and `HoldupLog`.
