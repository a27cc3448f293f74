# Z2100: A host's restart waited behind handshakes that it did not need yet

Status: fixed
Found by: CI at 4a7bba9e, in the schedule `stand_ins_no_room`.

## How it showed

Two hosts restart together on three busy cores, with segments of 200 ms. They have 400 ms to resume, and sometimes took longer.
The schedule had failed once before, and we handed it in unmended, since we had not found the cause.

## Cause

We first blamed the scheduler: perhaps the receivers' low priority did not count across the nodes. That was wrong.
A profile of the three cores, in steps of 50 ms, showed about 245 ms of OpenSSL in the first 300 ms, and the cores all but full.

A host that starts shakes hands about twelve times: with its three parents, three collectors, a registry and the operator, and its companion with the three collectors again.
Each costs [5.4 ms in all](../decisions/handshakes.md) here. Only the parents bring the run and its time, but all began at once, and the collectors and companions outrank a host.

A second, smaller cause: a host saw the run time and its started receivers only at its next look, up to 50 ms later. That wait counted against it, and once made the verdict `broken`.

## Fix

- A host dials the collectors once its receivers are ready, or after 0.4 s, or when it is asked to leave. Its reports wait on its disk meanwhile, as they do in any outage.
- A companion waits for 0.4 s, or until its host ends. Nothing proves a host gone in so short a time.
- In those 0.4 s, a host that has yet to resume looks every 5 ms.

The registry is not put off, since a host needs it to find a tower that has moved. Nor did we override the machine's choice of key exchange.

A host that restarts while its parents do not answer now first hears a collector up to 0.45 s later. That can lengthen its excuse by as much, which still needs the proof of others.

## What each part gains

Milliseconds from the restart until the host knew the run time. Old and new ran at the same moment, each on three cores of a busy machine.

| Change | Hosts timed | Median, before and after | Slowest, before and after |
|---|---|---|---|
| The dials alone, with other work on the same cores | 16 of each | 318 and 210 | 962 and 582 |
| With the quick looks, on cores of their own | 12 of each | 205 and 118 | 390 and 214 |

On the shared cores, the schedule failed 4 of 8 times before and 2 of 8 after. On its own cores, as in CI, neither failed in six. So a start can still be too slow where other programs take most of the machine, and the verdict then says so.

The schedule is unchanged.
