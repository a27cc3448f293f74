# The long trials of 0.6.0

The questions and the pass marks were written before the runs. Every machine was virtual, with AMD EPYC cores of family 26 (Zen 5).

| Trial | Program | Verdict | Against its pass mark |
|---|---|---|---|
| A whole match | be1d936 | `kept` | **Failed** the rule of isolation: 9 outcomes in 100,000 were missed. |
| 1,000 machines | 8e6c01b | `incomplete` | **Failed**, by [S553](../bugs/S553-late-readings-swamp-the-lists.md), which is open. |
| Its pilot, on 54 machines | 294b883 | `kept` | Passed |
| Unequal machines, 20,000 phones a core | be1d936 | `broken` | **Failed**, by [S550](../bugs/S550-timed-while-the-neighbour-idles.md), which is fixed. |
| The same | ff472dd | Refused | **Missed.** 13,400 a core were then `kept`, with 5 in 100,000 missed. |

## A whole match

Does a match of 90 minutes end `kept` with no step by hand, while a tenth of its hosts are lost for good? One machine can tell.

```sh
taskset -c 0-5 tests/promises/check match whole --out out/whole
```

It plays all 5,400 segments of `full-match.toml` for 40,000 phones on 20 hosts, at 0.5% above the smallest budget.

| Minute | Fault |
|---|---|
| 30 | A relay of the first tier vanishes. |
| 45 | A zone is cut off for 20 s. |
| 60 | Another host gets notice. |
| 72 | A tower moves to an empty disk at a new address. |

The rules are those of [the shorter matches](cheap-machines.md), but the hosts are equal. On six cores the unequal layout leaves them three,
and by the dealer's sums those carry the crowd only up to 39 µs a phone. Four cores carry it up to 59 µs, and six up to 99.

Reading the lab for this length found three faults in it. All are mended.

- Every stall of the machine was taken off the verdict's delay. Those of 90 minutes could hide a late verdict.
- A blow that failed ended the run without a verdict, as in the first try of `match full`.
- If `status` was wrong after the run, nothing was recounted.

### Result

It had 1,165 slots, and eight cores of a machine whose other 24 were busy with builds and tests. It ended `kept` with no step by hand,
8.6 s after the last deadline, and the recount agreed. The worst group had 99.63%, where 99.65% was predicted.

Of 216 million outcomes, 10,792,000 were `gone`, 126,000 `cut_off` and 16,000 in doubt. The recount held 204,838,000 to `simulate`.
But 18,756 were `missed`, and 382 batches of hosts that no fault had struck differed. That violates isolation.

The likely cause is [S480](../bugs/S480-containers-take-no-turns.md), which was found while the match was on air: its 20 hosts took no turns on their six cores.
It had missed in eight of its first 125 segments. A copy of 140 segments at 8697ed1, with the same faults and 1,406 slots, missed nothing and violated no rule.
The other cores were less busy then, so that is no proof. The whole match was not repeated.

## Two questions for separate machines

Nothing since 0.3.0 had run on separate machines. Theirs are joined by tunnels, which take some of each one's CPU, with an MTU of 1,500.
Both runs are recorded and [judged](../../docs/internals/testing.md#on-separate-machines).
A run passes if it is `kept` without `--force`, and violates no rule.

### Do 40,000 receiver processes on 1,000 machines keep the promises?

991 hosts on 32 cores reach the air, but overload those cores. And the rolls, the registry and the proofs of lost hosts have never met
machines that really vanish. Fewer machines would not show what 991 links cost a collector, or a feed of four tiers.

Kestrel Arena runs at its smallest budget, on a pool of 991 hosts of one core, in three zones. Each phone is a process.
One zone is cut off for about a minute, with a tower, a store member and a collector. Later 99 hosts are destroyed, one of the first tier among them.

The run has 600 segments, which is what its machines may cost. The plan leaves half of the 1% for faults, which is 3 segments of the whole crowd.
The lost hosts should leave 0.8 in doubt. The rest is for the cut, which last took 15 s to reach all machines.

The large cluster can be had once. So a pilot of 45 such hosts comes first, with the same faults: does a rented core keep 41 receivers
within a margin of 50 ms at all, and does the recorder work there?

The fault log will have the outer times of each step. The slack will be the longest step, rounded up.

#### Result

| | Pilot | 1,000 machines |
|---|---|---|
| Phones, segments and slots | 1,845, 150 and 965 | 40,000, 600 and 965 |
| The cut | 41 s | 70 s, and nearly 30 s each to spread and to heal |
| Verdict | `kept` | `incomplete` |
| `missed` | 0 | 12 |
| `feed` | 0 | 4,043 |
| `in_doubt` | 1,599 | 45,528 |
| `cut_off` and `gone` | 19,024 and 8,610 | 919,080 and 817,927 |
| Unreported | 0 | 196,004 |
| 99th percentile of the feed's delay | 28 ms | 20 ms |
| Median time to an acknowledgement | 29 ms | 316 ms |

The pilot violated no rule. On 1,000 machines the broadcast held: each group had 99.52% or more of what was reported, and the median host was 20% busy.
But the operator could not copy the last five segments' reports, which the collectors had. The pilot could not have shown that.

The cluster also showed [S552](../bugs/S552-status-gives-up-on-a-large-cluster.md). The operator and the recorder were on neither side of the cut.

The record of the large run was judged after the release. It violated four rules, mostly through the five segments that could not be copied.
And 4,045 phones of the cut zone counted as misses in segment 222, as the cut healed, which is bug KA8.

### Does the deal hold on machines of unequal speed?

On one machine, hosts differ only in their share of the same cores. That cannot show whether a brief timing foretells a rented machine's speed.

Kestrel Arena runs for 120 segments at 0.5% above its smallest budget, with 20,000 phones for each of the hosts' 112 cores.
The 36 hosts have 1, 2, 4 or 8 cores. Every fourth is held to AVX2, in case all get the same processor. No fault strikes.

A refusal is a miss. The crowd that `--fit` chooses is then run too, to show how far off it is.

#### Result

All had 970 slots, and none was forced.

| Program | Phones | Receivers a host | Segments | Result |
|---|---|---|---|---|
| be1d936 | 2,240,000 | The default | | Refused for its receivers: [S551](../bugs/S551-default-receivers-refused.md) |
| be1d936 | 2,240,000 | 14 | 120 | `broken`, with 1.04% missed |
| be1d936 | 1,300,000 | 14 | 60 | 2,856 missed, which is 4 in 100,000 |
| ff472dd | 2,240,000 | The default | | Refused as 138% full |
| ff472dd | 1,600,000 | The default, and then 20 | | Fitted by one timing, and 105% full by the next |
| ff472dd | 1,500,000 | The default | 120 | `kept`, with 9,582 missed |

So a brief timing does not foretell a small rented machine's speed, and [the dealer](../decisions/dealing.md#luck-in-a-timing) no longer trusts it.
This pool carries about 14,000 phones a core, with a quarter of it held to AVX2. We ran nearly all that it accepts, in place of the 970,000 that `--fit` would choose.

Only the last run was judged, since the recorder of the first three was of another version. Of its 180 million outcomes, all but the missed ones equal `simulate`.
Those violate isolation, and are five times what sizing allows on a quiet machine. No other rule was violated. These machines lost up to 3% of their time
to other tenants, and a gap of 50 ms costs a cohort. We did not match the misses to such gaps.
