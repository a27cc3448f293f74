# V430: The case of dead towers needs a fast machine

Status: open, with no case
Found by: a model's test of 11b067f0, on cores of which another process took 30%.

## How it showed

Case [H11](H11-missed-while-towers-dead.md) said that its bug showed: 2,360 outcomes were `missed`, and 1,565 were allowed. It had [passed narrowly](../checks/final-check/original-scripts.md) before.

## Cause

The case forces 30 hosts on each core, and counted every `missed` as its bug. In a second run, all of them lay in segments 4 and 15, just before and after the outage.
Those blocks were sent, and the hosts' search for a tower took the cores from their phones. So `missed` was true.

## What was tried

84a8bc5a gave the case 20 hosts on each core, under the same limit. We undid that: a lighter load is less strict, and the misses come from the hosts' own search.
One part stays. The case now allows no `missed` at all in segments 6 to 11, which no tower sent.

These are single runs on six cores. The old limit is a fiftieth of `off_air`. The last column is the same run, exported by a program without H11's fix.

| Hosts | Of each core taken | `missed` | Old limit | Without the fix |
|---|---|---|---|---|
| 180 | 0 | 120; 0 | 1,154; 1,167 | 42,650 in the second |
| 180 | 30% | 2,360; 3,080 | 1,565; 1,401 | |
| 144 | 0 | 0 | 921 | 20,640 |
| 144 | 30% | 440 | 1,168 | |
| 120 | 0 | 0 | 768 | 8,880 |
| 120 | 30% | 120; 360; 0 | 864; 864; 768 | 35,160 in the first |

We did not derive the hosts from a measurement. `run` prices a host by constants, so it has no figure of the machine's speed for them.

Since [V300's fix](../decisions/handshakes.md), hosts try one spare in place of six while the towers are dead. In alternating runs, 0.7.0 missed 0 and 320 outcomes, and 40 and 0 with
a process that took 30% of each core. The new program missed none in all four. But 0.7.0 stayed far below the limit that day, so these runs do not show that the case now passes on a slow machine.

## What is left

The case can fail on a machine that is about 30% slower than this one. On a much faster one no host would starve, and it could not see its bug.
`MissingSlots.AreOffAirOnAStarvedHostIfSomeWereNotSent` needs no load.

We feared for [J31](J31-redialling-live-spares.md), which names this case. But with its longer trial of live spares taken out, the old load passed too, with 80 `missed`.
`Sizing.HostsThatOutweighTheBackEndKeepEveryCore` guards what the case once caught in the fix of [H12](H12-restarts-take-the-phones-cores.md).

## Test

Case H11. It fails on a program without the fix of H11.
