# C23: A host whose network returns half a second after it does makes the run `broken`

Status: fixed
Found by: an independent tester of the core, who is a model.

## How it showed

With segments of 250 ms, a restarted host was cut off for its first 0.5 s. No phone missed anything, but `slowest_resume` was 3 and the
run `broken`. A cut of 2 s gave `kept`.

## Cause

A wait for a parent started the count again only once it had lasted 0.8 s, or 0.25 s among other nodes. A shorter one was charged to
the host, and two segments can be shorter than that.

## Fix

A lower threshold would only move the fault to shorter segments. Instead each look in which no other node's machine had taken a connection
puts the start of the count off by the time that the host sat idle. Time on a CPU, in its queue or in the kernel still counts, so
overload is no excuse.

The first form left out all idle time before a parent's first word. Case P8 failed at once: that also hid the handshake's round trips, by which
distant hosts really are late. The second still hid the connection's own round trip, 89 ms of P8's 563. So the wait is left out only if it
was longer than the handshake that followed, which mere distance cannot bring about.

## Cost

None.

## Test

`tests/cases`, case C23. `ContactLogTest.ABriefWaitForTheNetworkIsNotTheHostsOwnDelayAsFarAsItSatIdle`.
