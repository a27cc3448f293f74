# V301: A host that restarts while the back end is short of CPU is `cut_off`, with no cut

Status: fixed
Found by: an independent tester, a model.

## How it showed

Ten hosts had two cores, and the back end shared a third with 30 busy loops. Eight hosts were killed at 4.3 s, for 4 s. Three or four were then `cut_off` in segment 10, though no packet was dropped.

It showed in 4 runs of 5 with a spread of 700 or 950 ms. Two were `kept` only through that excuse. It showed in none of 3 with no spread, 3 on loopback, or 5 without the load.

## Cause

Two rules of `ContactLog::extend` each make a cut of slow handshakes, as tests with a set clock show. The towers' old links to the collectors then prove it.

- It ignores connections until a process has first heard a peer. That came in the same landing as [J100](J100-overload-lengthens-a-cut.md), which lets a connection end a silence of the network.
  It keeps an ordinary restart's handshakes within its time away.
- A connection only begins the count anew. After 1.5 s with no word and no further connection, it is a cut again. By reading, that holds for later handshakes too.

## Fix

While a handshake waits, the dialler's kernel sends a TCP keep-alive probe each second. The peer's kernel answers it, even for a connection that nobody has accepted, and a cut does not.
The time of that answer counts as a new connection would, and comes within the 1.5 s that make a cut. A process heeds connections once it is 0.8 s old, so an ordinary restart keeps its excuse.

We had planned quick dials beside the waiting handshake. They would change how every link dials, and each would take a place in a stopped peer's queue. With a thousand hosts that queue
would be full in a second, and a full queue drops dials as a cut does. Probes need no new connection.

## What failed before

Two attempts failed. [The patch](../patches/absence-first-handshakes.patch) has the second, and the unit tests of both.

| Attempt | The case | What it breaks |
|---|---|---|
| Heed connections from the start | Unchanged: `kept`, with two segments `cut_off` | A restart that first hears a peer after 1.05 s loses its excuse, and is only partly away, which means doubt. |
| A first silence of 1.5 s is no cut while a peer's kernel holds a connection | `incomplete`, with those two `in_doubt` | A true cut of 4 s that begins during the first handshakes loses its excuse. [P4](P4-cut-just-after-restart.md) was such a bug. |

The older tests of the evidence pass with either. Neither went through the sweep or the schedules.

The log gets the same input from a slow peer as from a cut just after the connection. So a fix needed new evidence.

## Cost

Five more system calls for each dial. A start's first second still counts as time away, whatever holds up its handshakes.

## Test

`tests/cases`, case V301. The peers' processes accept nobody for 4 s, in place of a lack of CPU. It showed in 7 runs of 7, and in none of 3 with `--control`.
`Links.KeepHearingFromTheKernelOfAHungProcess` checks the probes, and three tests of `ContactLog` the rule and both earlier failures.
