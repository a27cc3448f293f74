# The towers witness a host's start

## The problem

A host must resume within two segments, and it timed that itself. So a start that never got to play left the same records as a machine that was off, and the run was `kept`.
We had closed that one way at a time: a word handed on by the supervisor ([V3](../bugs/V3-failed-starts-pass-for-down.md)), a file that outlasts a reboot ([V161](../bugs/V161-reboot-excuses-failed-starts.md)),
another in memory ([V203](../bugs/V203-failed-starts-that-leave-no-word.md)), and two rules on who may close a gap ([V371](../bugs/V371-slow-start-outlasts-the-run.md), [V411](../bugs/V411-next-run-closes-a-slow-start.md)).
Each relied on a later process of the same host to find the word, date it and report it. Four bugs were left, each with a case that read `kept`:

| Bug | Why no later process could tell | Segments to resume, before and after |
|---|---|---|
| [V412](../bugs/V412-kill-hides-a-slow-start.md) | The stuck start was killed | 1, 6 |
| [V450](../bugs/V450-slow-last-start-with-short-segments.md) | The run was over, and the host did not know how long a segment was | at most 2, 6 |
| [V252](../bugs/V252-reboot-hides-unwritten-starts.md) | The disk was read-only, and a reboot took the memory | at most 2, 4 |
| [Z400](../bugs/Z400-hang-before-the-first-log-line.md) | It hung before it had taken the time | 1, 4 |

Our plan had a different fix for each. They have one cause, which is that the record was kept by the party that was failing.

## The options

Only the first and the last were built. The others lost on paper.

| Who keeps the word | For | Against |
|---|---|---|
| [The host's disk](../patches/word-of-a-stuck-start.patch), written by a second thread | No network | It cured V412's case, and broke a sound run. A hanging disk is the likeliest reason for a stuck start. It does nothing for V252 or V450. |
| The roll, by one more number | The links exist | The roll says who *may* have been there. A paused tower spreads one naming over its whole pause, so it is no lower bound. |
| The collectors, which hand it to the next start | Exact lengths | Every restart pays three handshakes to ask. The answer races with the record that closes the gap, so `run` could say `kept` and a fetch `broken`. |
| The collectors, as a report | Stored at once | They know neither the run time nor which run is on air. |
| The towers, as a mark | They know the run, the time and the segment's length, and have a spool | A host must reach one. But a host that can reach neither is cut off, and rightly absent. |

## What we chose

The starting process says only "I have been held for so long", or "I have failed". A tower dates that by its arrival, and the verdict does the arithmetic.
The word is stored while the start is still stuck, so nothing that befalls the host afterwards can take it back.

- A thread that only sleeps measures the hold, as it does for [pauses](absence.md). So a pause is left out, and overload is not.
- It dials only after 0.4 s without a turn of the loop. The delay of a sound start was 50 to 144 ms on a shared core, and handshakes are what a slow restart can least afford.
- The word counts only where the host has no batch. So a second process of the same name cannot blame a sound one, and two failures with a working spell between them are not added up.
- A tower makes at most four marks in a segment for each host, fewer as a holdup grows, and 256 in a run. A host can blame only itself.

We first ended the watch once the host was ready. A kill then still hid a hang in the middle of a run, so the watch stays: see [Z402](../bugs/Z402-kill-hides-a-hang.md).

## What we kept

The towers' word could replace the word of failed starts altogether. We kept that, since it is exact for short segments, and works in a signal handler and for a process that can open no socket.
V411's rule could go too, which would end [V471](../bugs/V471-slow-start-after-a-stop.md). But it also covers a start whose loop turns slowly without ever standing for 0.4 s, and a doubt does less harm than a false `kept`.

## The rules in detail, as of 6444f18c

A host's time to resume counts from its start, or from the end of its last pause or wait for a parent. The longest time before that in which it never sat idle counts too.
A start that fails tells the next one through its supervisor, or else a file in its directory or in `/dev/shm`. If it cannot write to its directory, it tells the towers too.
Starts that failed before a reboot cannot be dated. They count as the latest that they can have been, and if the run is over by then, the gap is not `down`.
