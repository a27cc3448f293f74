# The check of 0.4, from outside

## The problem

On 30 machines, 0.3.0 gave a false `kept` in three ways, and broke a long run when its operator died. The cures
were to be checked on at least 20 machines, by a checker that had written none of them.

No machines could be had at first, so the check ran in the [lab](#in-the-lab). It was then repeated
[on 22 machines](#on-22-machines), which found what the lab had not.

## On 22 machines

Each had one core of an AMD EPYC with GFNI, and 1,500-byte packets. There were 15 hosts, 2 towers, 3 machines with a store member
and a collector each, an operator and a recorder. The same load kept one host 26% busy and another 50%.

Unless a row says otherwise: `611951c`, Kestrel Arena at 1,040 slots and a spread of 750 ms, 24 segments, and 210,000 phones, which kept the median
host 35 to 40% busy. Each run had new disks. Each machine struck and logged its own faults, and noted any node that ended by itself. The
judge's slack was 0.1 s, or 0.2 s with a partition from outside. *Clean* means that it found no rule violated. Runs marked R had a rival
tower, and 1,500 slots. The rival's plans leave the concourse close to 99%, so there the word can be `broken` with no outcome changed.
Runs without a rival were also compared with `simulate` row by row, by a separate program. No run was repeated to make it pass. Only short ones that set the load are left out.

The judge cannot see two things on separate machines: a block's clock, and a collector's disk while it is dead.

| What 0.3.0 got wrong | Result |
|---|---|
| Both towers paused for 4 s, and 2.4 s in, all hosts for 0.25 s (R) | `broken`, clean: 423,660 `off_air` |
| 4 hosts cut from towers and hosts for 8 s, with two collectors down | `broken`: 279,998 `feed`, nobody absent. 157 `missed` on a host that no fault struck, below. |
| A host's new disk full for 14 s, then a crash | `kept`, clean: its outcomes arrived |
| The same, and cut from the collectors | `incomplete`, clean: 13 segments unreported |
| The operator dies 31 s into 300 segments | `kept`, clean: none missed of 63 million |
| The same with the operator alive | The same. 99% of latencies were under 146 ms, and 148 without it. |
| The operator's disk is lost, then a tower's and a collector's (R) | Fetched whole: `kept`, clean |
| `run` is interrupted, and another follows | The first is fetched whole and explained: `kept`, clean |
| 9 random bits of ledgers, all members restarting each time; 76 segments (R) | Clean: the store always came back, and no outcome changed. `broken` by the rival's plans, at 98.87%. |
| Two runs, the first with its collectors down for 12 s | Clean. The slowest acknowledgements are 11,520 and 28 ms. |
| `off-air-slate.toml` | Not run here: one core had not planned it in the 33 s that we gave it. On four cores of one machine, `554b132` aired all of it: `kept`. |

| Other schedules | Result |
|---|---|
| Power losses of 8 hosts, of all store members and collectors at once, and of a tower; a partition of 4 hosts for 7 s; 60 segments (R) | The power losses are clean. **The partition counted against the share**, below. |
| 8 random faults in 40 segments; 1% loss, a round trip of 20 ms, reordering and copies | `kept`, clean |
| No operator; the wall clocks of 10 machines step by an hour and back, while a tower and two hosts restart (R) | `kept`, clean |
| Overlapping pairs in every role, 13 faults (R) | `kept`. **4,189 `missed` as a cut healed**, below. |

### What the machines showed

No run was falsely `kept`. Each finding errs towards `broken`.

**A rack's cut counted against the share.** Of four hosts that were cut off together, two were present for two segments, with 28,339 `feed`
outcomes. They had fetched a few last bundles from the other two, over a second into the cut, and that passed for news of the back end.
`85e96d4` is the cure.

**So did the segment in which a cut healed.** After a cut of 5 s, a block's slots all came with under 0.75 s left. Three hosts decoded
in time. The fourth had 4,189 phones `missed`, and present. `245abdb` is the cure.

**A host missed with no fault of its own.** It was the slowest, and had 157 `missed` as its children's cut healed. We blamed their catching up. The
logs say otherwise: they caught up from a tower, and the host's core had slowed by a quarter before the heal.

**The longest spread does not carry half load.** `474a37d` spreads to 50 ms before the deadline. At 980 slots, the same machines and phones
missed 88,839 of 12.6 million outcomes in 60 segments, with no fault but the operator's death. The hosts were 29 to 47% busy. The cut with two
collectors down missed 114,589, and the towers' pause was `broken` and clean. Since `554b132`, `run` times the hosts first, and offers what fits.

### The football match on 13 machines

All 2,984 segments ran on `554b132` at their smallest budget, 1,373 slots, with the spread of 950 ms. There were 6 hosts, and the 28,000 phones that
`run` offered for them. That kept them 23 to 29% busy. The log has 496 faults in every role: kills, pauses, cuts, full disks, blocked UDP and one power loss.

| Figure | Value |
|---|---|
| Verdict | `kept`, but not clean |
| The groups, from pitch-side to concourse | 99.57%, 99.79%, 99.74%, 99.71% |
| Equal to `simulate`'s | 81,859,430 of 83,552,000 |
| Absent, each for a fault of its own host or receiver | 662,935 `down`, 939,018 `paused` and 69,151 `cut_off` |
| `missed` as a host's own cut healed, before that cure | 10,646 in 3 segments |
| `missed` with no fault to excuse it | 10,820 in 10 segments |

### Again on `59b838e`

The 22 machines ran the 170,000 phones that `run` offered at 980 slots and a spread of 950 ms. The median host was about 35% busy. Runs with a
rival had the same phones at 1,500 slots, where the spread is 700 ms and `run` offered 310,000. Both cures hold. *Stray* outcomes are `missed` with no
fault to excuse it, and were the judge's only objection.

| Faults | Result | Stray |
|---|---|---|
| The towers' pause and the hosts' (R) | `broken`: 253,516 `off_air` and 51,197 `missed` | 0 |
| The cut of 4 hosts, with two collectors down | `broken`: 271,575 `feed` | 0 |
| That cut with all collectors down; those hosts' disks are full, and they crash just before it heals | `incomplete`, with every group under 96% | 5,309 |
| A full disk and a crash | `kept`: its outcomes arrived | 0 |
| The operator dies 31 s into 300 segments | `kept` | 10,518 of 51 million, in 7 segments |
| The same with the operator alive | `kept` | **115,809**, in 73 segments |
| The operator's disk is lost (R) | Fetched whole: `kept` | 0 |
| `run` is interrupted, and another follows | Fetched whole: `kept` | 0 |
| The 9 flipped bits (R) | `kept`: the store always came back | 0 |
| Two runs, the first with its collectors down | `kept`; 11,520 and 27 ms | 2,755 |
| The power losses and the partition (R). The hosts' fell on the start of segment 0. | `kept` | 0 |
| The overlapping pairs (R) | `kept` | 0 |
| 12 cuts and pauses of 4 to 5 s, ending at 12 points of a segment | `kept` | 0 |
| The lossy network | `kept` | 5,454 |
| A host is away at the start and returns on air; a kill and two pauses | `kept`, with that host left out | 3,531 |

**The offer has too little slack for the longest spread.** Stray misses were up to 0.13% of a short run, and 0.23% of the long one with no fault at all.
Most lost only the top layer. No verdict turned on them, but a run at its smallest budget has only about 0.5% to lose. Three quarters of the 115,809
were on one host. It was 61% busy and had 4% of its time stolen, against 33% and none in the run before. So we suspect cores that slow down after
their trial. With a spread of 750 ms, 210,000 phones missed none of 126 million outcomes, but that was another commit, at another hour.

One run of the flipped bits is void: our own script failed, and never restarted the members. The verdict was `broken`, and `off_air` from segment 13.

## In the lab

All of this ran on one machine. So it says nothing about clocks that differ, real disks and power losses, or hosts of unequal speed.

### Method

Unless a row says otherwise: Kestrel Arena at 1,040 slots, 24 segments, 4,000 phones on 20 hosts of two receivers,
with the whole cluster and the recorder on two cores of a busy machine. Each run was recorded and judged. A separate
program also compared its export with `simulate`'s, row by row, and listed where they differ. *Clean* means that the judge
found no rule violated. No trial is left out, but for a short one without faults that set the load, and one that we stopped
after seconds to free its cores.

| Commit | Is |
|---|---|
| `677af01`, `f925ba7` | The new rules and the new planner |
| `e556631` | Those, and XOR rows |
| `360e0ad` | Those, and the cure for the first finding |
| `f494fdc` | 0.4.0 |

### What 0.3.0 got wrong

| Faults | Result | On |
|---|---|---|
| Both towers paused for 4 s, and 2.4 s in, all hosts for 0.25 s | `broken`, clean. On `677af01` 8,808 outcomes were `off_air`, exactly as without the hosts' pause. | `677af01`, `e556631`, `360e0ad`, `f494fdc` |
| 4 hosts cut from towers and hosts for 8 s, with two collectors down | `broken`, clean: 4,000 `feed`, exactly as with the collectors up | The same four |
| A host's new disk full for 14 s, then a crash | `kept`, clean: its outcomes arrived | The same four |
| The same, and cut from the collectors | `incomplete`, clean: 14 segments unreported | `677af01`, `360e0ad`, `f494fdc` |
| The operator dies 31 s into 300 segments; 66,000 phones on five cores | `kept`, clean: none missed of 19.8 million | `677af01`, `f494fdc` |
| The same with the operator alive | The same. The cores were 54% busy, and 71% without the operator, when other work shared them. The hosts' CPU time was 615 s and 602 s. | `677af01` |
| The operator's disk is lost, then a tower's and a collector's | Fetched whole: `kept`, clean | `677af01`, `360e0ad`, `f494fdc` |
| `run` is interrupted, and another follows | The first is fetched whole and explained: `kept`, clean | The same three |
| It is replaced on air, and five more follow; 3 hosts, not recorded | Its 9 segments are fetched, equal `simulate`'s and are explained: `incomplete` | `677af01` |
| 12 random bits of ledgers' headers and schemas, all members restarting each time; 100 segments | `kept`, and the store always came back. **269 outcomes were `missed`**, see below. | `677af01` |
| Two runs, the first with its collectors down for 12 s | The slowest acknowledgements are 12,288 and 35 ms | `677af01`; the first run was also judged clean on `f494fdc` |

### Other schedules of those kinds

| Faults | Result | On |
|---|---|---|
| The cut of 4 hosts, and on them a pause of 1.6 s, a power loss, or a cut from the collectors of 1.1 s | `broken`, clean, all three | `677af01` |
| 4 hosts deaf, all collectors dead, and a pause of 0.4 s | `broken`, clean | `677af01` |
| The towers' pause, and all hosts paused for 2 s | `broken`, clean | `677af01` |
| The towers' pause, and all hosts lose power | **`incomplete`**, the first finding. Then `broken`, clean. | `677af01`, then `360e0ad` |
| A store outage, with brief cuts of all hosts and kills of receivers | `broken`, clean | `677af01` |
| 12 hosts killed during cuts of 1.1 to 2.4 s | `kept`, clean | `360e0ad` |
| 23 random faults in 90 segments; 2% loss, 10 ms each way, reordering and copies | `kept`, clean | `e556631` |
| 32 random faults in 90 segments, a rival tower; 1,500 slots, three cores | Clean. The rival had 43 of the plans, which left the concourse 98.85%: `broken`. | `e556631` |
| `full-match.toml`, 240 segments at their smallest budget of 1,473; 30,000 phones, five cores, 61 random faults | `kept`, clean: all present outcomes equal `simulate`'s | `360e0ad` |
| The same, 180 segments at their 1,831 slots, with 49 faults | The same | `f494fdc` |

### The football match

All 2,984 segments of the real ladder ran on `f925ba7` at their smallest budget, 1,386 slots. That is before XOR rows; `f494fdc` has the same
smallest budget. There were 4,000 phones, not 40,000, on 6 hosts and three cores. The lab struck every role,
428 times in all, with kills, power losses, pauses, cuts, full and hanging disks, and blocked UDP.

| Figure | Value |
|---|---|
| Verdict | `kept`, clean |
| The groups, from pitch-side to concourse | 99.59%, 99.79%, 99.73%, 99.69% |
| Present outcomes | 11,750,679, each equal to `simulate`'s. None was `missed`, `feed`, `off_air` or unreported. |
| Absent outcomes | 90,662 `down`, 82,656 `paused` and 12,003 `cut_off`, each for a fault of its own host or receiver |
| Plans seen in the store before they were sent | All 2,984 |

It ran again on `611951c`, with 8,000 phones on two cores and 522 faults. It was `kept`, with pitch-side at 99.13%, but not clean: 119,427 outcomes
in 39 segments were `missed`, nearly all in two bursts. Other work shared those cores in that part of the match, which is the likely cause.

### What went wrong

**A paused parent made a plain crash `incomplete`.** With `tower-1` paused from 6 to 12 s and four hosts killed at 7 s, 3,200
outcomes stayed unreported on `e556631`. With paused relays it was 7,200. The judge's rule on durable reports caught it, and
only hosts that came back to a paused parent had the gap. [excuses.md](excuses.md#a-parent-that-was-paused) has the cause.
Both schedules are `kept` and clean on `360e0ad`, and the first was run on `f494fdc` too. The lab's
`children_die_while_parents_are_paused` fails before the cure and passes with it. We guessed that a cut that heals after
its host's death would deliver late bytes to the same effect. It did not.

**A false `kept` remains, with four faults.** Take the cut of 4 hosts with all collectors dead, which is `broken`. Let those hosts'
disks hang from 1 s before the cut, and let them lose power for 0.6 s just before it ends. On `f494fdc` the run is `kept`:
segments 5 to 16 are `down`, and the judge objects to 6,400 outcomes. No disk and no node has any trace of those hosts after
the cut began, just as if they had died then. So we see no cure but to trust no gap. It is among the
[limits](../docs/reference/promises.md#limits).

**Two cores are too few for 28 nodes.** The judge objected to these trials there. We ran all but the last again on five cores,
with the same faults, to tell a lack of CPU from a fault of the product. The first four also changed commit, so for them the lack
is likely and not proven.

| Faults | Two cores, `677af01` | Five cores, `360e0ad` |
|---|---|---|
| Overlapping pairs in every role, 13 faults | `kept`; 4 hosts were `down` for a third segment after their restart | `kept`, clean |
| A tower, the store, all collectors and 10 hosts lose power | `kept`; 459 `missed`, and those hosts resumed two segments late | `kept`, clean |
| Both towers dead, and 7 hosts killed briefly | `broken`; 57 `missed` just before the gap | `broken`, clean |
| Towers cut from the hosts, and collectors paused | `broken`; 89 `missed` just before the gap | `broken`, clean |
| `spread_ms = 950`, 21 random faults in 60 segments | On `f494fdc`: **`broken`**, 4,693 `missed` of 240,000 | `kept`, clean. So it was on `e556631` with three cores. So it is on `f494fdc` with five. |
| The flipped bits | `kept`; 269 `missed` on two hosts, while the store restarted | Not run |

The median `latency_ms` of the short trials rose from 75 to about 148 with XOR rows, at 100 phones to a receiver.
