# Many hosts on one machine

[The trial on 1,000 machines](trials-0.6.md) failed by [S553](../bugs/S553-late-readings-swamp-the-lists.md), and showed [KA8](../bugs/KA8-cut-heals-link-by-link.md).
Both are fixed, but separate machines could not be had for 0.7.0. That trial and its result stay as they are.

## The question

With as many hosts as one machine carries, does a run keep its promises through a zone's cut that heals slowly, and the loss of a tenth of its hosts?

## The pass mark

It was written before any run had a verdict. The run must be `kept` without `--force`, and violate none of [the match's rules](cheap-machines.md).

## The trial

Kestrel Arena runs at its smallest budget of 965 slots, with a margin of 50 ms. Each node has a network namespace, and each host 40 receivers of one phone.
`run` accepts about nine such hosts to a core. They get all cores but two, which go to the towers, the store and the collectors.

| Second | Fault |
|---|---|
| 120 to 150 | A third of the hosts are cut off, with a tower, a store member and a collector. The links fail in a random order. |
| 210 to 240 | They heal, in another order. |
| 507 to 510 | A tenth of the hosts vanish without notice, one of the first tier among them. |

The size of the pool seeds those orders. The lab logs each link's times, so a host may be absent only while it was cut from both collectors outside its zone.

### How long it must be

The plan leaves half of the 1% for faults. In segments of the whole crowd, they cost:

| Fault | Segments | From |
|---|---|---|
| The lost hosts | 0.8 | A tenth of the crowd, for 8 s |
| The cut's two edges | 1.0 to 1.3 | Pilots 2 and 3 |

So the crowd must be present for 420 segments, and it is absent for about 30 more. The run has 600, as on 1,000 machines, which allows 2.85 for faults.
Pilots 2 and 3 were too short for that.

## Pilots

They ran 1033be44 on four cores, two of them for the hosts. A shorter run has the same faults, after 20% and 85% of its length.

| Pilot | Hosts | Margin | Segments | Result | `in_doubt` | `feed` | `missed` |
|---|---|---|---|---|---|---|---|
| 1, to try the start | 148 | 50 ms | | Refused: they need 6.4 cores | | | |
| 2 | 18 | 50 ms | 200 | **Failed:** `incomplete` | 1,320 | 40 | 0 |
| 3, with 983 slots and one receiver of 40 phones a host | 36 | 125 ms | 240 | **Failed:** `incomplete` | 2,400 | 920 | 0 |
| 4 | 18 | 50 ms | | Refused: they may take 41.4 ms of the margin | | | |
| 5 | 17 | 50 ms | 250 | `kept`, and no rule violated | 640 | 0 | 0 |

In pilots 2 and 3 the recount could not decide either, and no other rule was violated. Half of their doubt, or nearly, came from the cut.
If a host that lacks slots reaches a far collector at a cut's edge, [KA3](../bugs/KA3-one-collector-stalls.md)'s fix puts the nearest 8 s of the cut in doubt too.

## Result

```sh
taskset -c 8-25 tests/promises/check match many --hosts 144 --out /dev/shm/many
```

The program was dee2ac8b. It had 18 of a virtual machine's 32 AMD EPYC cores (family 25), while other work ran on the rest.
`run` refused 148 hosts, which might take 44.1 ms of the margin. It accepted 144, and they ran once.

**It passed:** `kept` without `--force`, and no rule was violated.

| Figure | Value |
|---|---|
| Nodes, and receiver processes | 152 and 5,760 |
| Outcomes | 3,456,000 |
| Untouched by a fault, and equal to `simulate` | 3,159,240 |
| `missed`, and unreported | 0 and 0 |
| `feed` | 702 |
| `in_doubt` | 7,040 |
| `cut_off` and `gone` | 117,080 and 50,400 |
| The worst group | 99.49%, where 99.73% was predicted |
| The same by the recount | 99.37 to 99.73% |
| From the last deadline to the verdict | 8.3 s |
| A decode's latency: 99.9th percentile, and longest | 9 ms and 50 ms |
| Median time to an acknowledgement | 40 ms |
| How busy the hosts' 16 cores were, and the other two | 50% and 30% |

The pass mark allows two things that the manual does not lead one to expect:

- **A healing cut still leaves sure misses (V340).** Seven of the zone's 48 hosts were `cut_off` up to segment 212, and then `feed` in 213 and 214.
  Their batches show that of the collectors they still heard only their zone's. Once that one counts as on the towers' side, their claim fails.
  KA8's fix does not reach them, since they noticed no end of the cut, and name none.
- **A lost host left 8 to 11 segments in doubt (V341),** where [KA14](../bugs/KA14-lost-hosts-leave-a-run-incomplete.md) says up to 8 s.
  All 15 were `gone` only from segment 516, when the last of them was. That cost 0.96 segments of the crowd, and not 0.8.

## What it cannot show

- Anything of separate machines. The nodes shared one kernel and one clock, and their links had jumbo frames, and no delay or loss.
- That S553 is cured on 1,000 machines. This is a seventh of those hosts, with a feed of three tiers and not four.
- 40,000 receiver processes. The machine allows 32,768 processes and threads in all.
- What disks cost. All data was in memory, since the nodes would otherwise have shared one disk with another trial.
- Other orders of the cut. One that rejoins the zone's collector well before its feed may cost more.
- The most hosts at any margin. Pilot 3 had twice as many to a core, but not the smallest budget.
- The rules that need a recorder, such as commit before sending. A match has none. The operator was on neither side of the cut.
