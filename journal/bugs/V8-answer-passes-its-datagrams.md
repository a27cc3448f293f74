# V8: A distant host that is behind with its datagrams fetches them again over TCP

Status: fixed
Found by: the tests.

## How it showed

Case C16 failed in a full run of the tests: after a restart, a host 40 ms away lacked slots of two segments.

## Cause

A fetch's datagrams are followed by an answer over TCP. A busy host reads only 256 datagrams in a turn, so it heard the answer first, and asked for the
rest again. Those then came over TCP, whose slow start held up that parent's next answer for over a second. No socket had dropped anything.

Our first guess was that a large fetch overflowed the socket's buffer. The kernel's counters refuted it.

## Fix

A link hands on the datagrams that have arrived before it hands on a message. We ran the case's fast trial nine times on three cores, which is half of what it gets:

| Program | Trials that lacked slots | Median bytes over TCP |
|---|---|---|
| c1d3c1c7 | 9 | 4.0 MB |
| 46e021f2, logging each fetch | 5 | 3.5 MB |
| With the fix | 2 | 0.27 MB |

[V100](V100-restarted-host-fetches-the-wrong-block.md) follows up those two.

## Cost

One more system call for each read of a link that has datagrams.

## Test

`tests/cases`, case C16, and `DistantLinks.LetNoMessagePassTheDatagramsThatHaveArrived`.
