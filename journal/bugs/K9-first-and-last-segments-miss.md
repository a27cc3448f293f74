# K9: An accepted run of 16,000 receivers missed in its first and last segments

Status: fixed
Found by: a review of the limits that earlier releases admitted, by a model.

## How it showed

Release 0.3.0 accepted Kestrel Arena at 1,040 slots on 100 hosts of 160 receivers, on 32 cores. It missed 4,259 outcomes, all in the first and the last segment.

The case scales that layout to the cores. On two it missed 712 and 677 in the first segment, and 112 and 7 in the eight between.

## Cause

The run was at the machine's limit, and sizing did not know. We read the CPU time and page faults of 20 of its 2,400 receivers after each segment, on five cores.

| Segment | 0 | 1 | 2 | 5 | 8 |
|---|---|---|---|---|---|
| CPU of a receiver, µs | 746 | 696 | 658 | 633 | 539 |
| Page faults | 61 | 12 | 10 | 6 | 3 |

Nearly all of that falls in the last 310 ms before the deadline, where five cores have 645 µs for each receiver.

- Sizing charged a constant 300 µs and the phones. Its trial played one large receiver with warm caches, so it never saw a small one wake.
- It kept its fifth of slack only on what was left after that charge. Receivers could fill the whole machine.
- The first segment pays for most of a receiver's memory.
- In the last, a host whose phones were done killed its receivers, and an exit costs about as much as a segment. We found this by reading. The last
  segment missed nothing in our runs.

## Fix

Sizing starts up to 256 real receivers, has them play the dearest segment as their first, and reads their CPU time. That gave 620 to 760 µs beside
the phones, which is about what the run's first segment takes. The slack now covers that cost too. A refusal names a number of receivers that would do.

A receiver of several phones touches more of its heap before it is ready, which left 16 faults in the first segment. A host keeps its receivers until
the last deadline. Both ideas are from commit a9fce7b.

We had taken the page faults for the whole cause. With them gone, the forced layout still missed 2,015 in the first segment and 1,220 in the second, on cores
that builds shared. Touching as much in a receiver of one phone took it past its megabyte, so that one touches what it did before.

Near the new limit the first segment still missed. Receivers were unevenly placed: 790 of 1,650 slept on one of five CPUs, and only the following segments evened that out.
Each now moves once to a CPU that its number picks. Moving at its start did nothing, since the first word of the run time wakes them all and piles them up again. So it moves
after that. Sizing also adds a quarter to their cost, for wakes that fall unevenly.

| Receivers a host, on 15 hosts and five shared cores | Missed in the first segment, in each run |
|---|---|
| 110, the limit without that quarter | 153; 431; 0 |
| 110, moved at the start | 1,485; 812; 1,156; 1,252 |
| 85, about the limit | 0; 810; 400; 739 |
| **85, moved after the first word** | 0; 438; 0; 0 |
| 67, not moved | 0; 0 |

We could not tell whether that one miss came from other work on the machine. Later, eight accepted runs up to the limit [missed nothing](J262-hint-at-receivers-is-refused.md).

[The design](../decisions/run-sizing.md#what-a-receiver-costs) has the options.

## Cost

The case's layout is refused on this machine, with the advice of 50 to 67 receivers a host. Sizing takes up to half a second more, and about 20 ms for a small run.

## Test

`tests/cases`, case K9. `Sizing.ChargesReceiversWhatTheyCostOnThisMachine`, `Sizing.TimesRealReceiversAndLeavesNoneBehind` and
`HostRunTest.ReceiversThatAreDoneAreKeptWhileOtherHostsMayStillDecode`.
