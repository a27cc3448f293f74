# The check of 0.4, from outside

## The problem

On 30 machines, 0.3.0 gave a false `kept` in three ways, and broke a long run when its operator died. The cures
were to be checked on at least 20 machines, by a checker that had written none of them.

**That check is still owed.** Three requests for machines, of 90, 30 and 20, all failed. Everything below ran in
the [lab](../decisions/checker.md#how-they-are-checked), on one machine. So it says nothing about clocks that differ, real
disks and power losses, or hosts of unequal speed.

## Method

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

## What 0.3.0 got wrong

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

## Other schedules of those kinds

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

## The football match

All 2,984 segments of the real ladder ran on `f925ba7` at their smallest budget, 1,386 slots. That is before XOR rows; 0.4.0 has the same
smallest budget, and has not aired the match. There were 4,000 phones, not 40,000, on 6 hosts and three cores. The lab struck every role,
428 times in all, with kills, power losses, pauses, cuts, full and hanging disks, and blocked UDP.

| Figure | Value |
|---|---|
| Verdict | `kept`, clean |
| The groups, from pitch-side to concourse | 99.59%, 99.79%, 99.73%, 99.69% |
| Present outcomes | 11,750,679, each equal to `simulate`'s. None was `missed`, `feed`, `off_air` or unreported. |
| Absent outcomes | 90,662 `down`, 82,656 `paused` and 12,003 `cut_off`, each for a fault of its own host or receiver |
| Plans seen in the store before they were sent | All 2,984 |

## What went wrong

**A paused parent made a plain crash `incomplete`.** With `tower-1` paused from 6 to 12 s and four hosts killed at 7 s, 3,200
outcomes stayed unreported on `e556631`. With paused relays it was 7,200. The judge's rule on durable reports caught it, and
only hosts that came back to a paused parent had the gap. [excuses.md](../decisions/excuses.md#a-parent-that-was-paused) has the cause.
Both schedules are `kept` and clean on `360e0ad`, and the first was run on `f494fdc` too. The lab's
`children_die_while_parents_are_paused` fails before the cure and passes with it. We guessed that a cut that heals after
its host's death would deliver late bytes to the same effect. It did not.

**A false `kept` remains, with four faults.** Take the cut of 4 hosts with all collectors dead, which is `broken`. Let those hosts'
disks hang from 1 s before the cut, and let them lose power for 0.6 s just before it ends. On `f494fdc` the run is `kept`:
segments 5 to 16 are `down`, and the judge objects to 6,400 outcomes. No disk and no node has any trace of those hosts after
the cut began, just as if they had died then. So we see no cure but to trust no gap. It is among the
[limits](../../docs/promises.md#limits).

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
