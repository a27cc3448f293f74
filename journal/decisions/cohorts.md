# Cohorts: spreading the phones' work over the segment

## The problem

With the longest spread, every simulated phone must decode in the same 50 ms, and the cores idle for the rest. Real phones have a CPU each, so that pile-up is the simulator's.
The feed brings a block long before its last slot is on air.

## Options

[The prototype](../patches/cohorts-stagger.patch) releases a block early, and plays its phones once each, in cohorts of 64. A decode must end before the deadline, and also:

| Rule | Within the margin of |
|---|---|
| Fixed | A fixed offset for its cohort |
| Slip | Its cohort's start, in wall time |
| CPU | The same, in the thread's CPU time |

The largest crowds with no miss on six cores, good to about 20%:

| | a9fce7b | Cohorts, by CPU time |
|---|---|---|
| Kestrel Arena in 990 slots | 55,000 | 106,000, also with the other two rules |
| In 1,028 | 85,000 | 106,000 to 135,000 |
| Tight cell | 25,000 | 90,000 |

Misses in 100,000, with eight silent stalls of all receivers:

| Stalls of | 20 ms | 50 ms | 200 ms |
|---|---|---|---|
| Fixed | 470 | 1,308 | 11,801 |
| Slip | 0 | 183, or 45 with cohorts of 16 | 207 |
| CPU | Not run | 0 | 220 |

We chose slip. CPU time survives stalls better, but lets a phone have more wall time than the timeline gives it.

## What went wrong in the prototype

| Tried | Result |
|---|---|
| Offsets beyond the spread | Cuts of 1.2 s turned 298 outcomes into `feed` |
| Closing a block early | 19,758 outcomes blamed the feed for silent towers |
| A deadline of 200 ms in segments of 1 s | 44% missed. The feed must run ahead by the difference. |
| Cohorts of 64 with `scheme = "plain"` | 29% missed, and none with cohorts of 4. Their size must go by work. |
| 16 receivers to a core | 7% missed under slip, since they delay each other's cohorts |

Kestrel's median `latency_ms` rose from 30 to 144, since every phone waits for the block's end. The checker, `corrupt`, modes and segments of 60 s were not run.

## Building it

Where an option has no figure, it was reasoned about and not built.

| Question | Chosen | Rejected |
|---|---|---|
| A cohort's size | By the wall time of the last cohorts, from one phone in each segment. The dearest recent phone counts, and fades by an eighth with each cohort. | A size from sizing's trial. Machines differ, and so do the segments of real video. |
| Receivers that share a core | Waves by a timetable, which each works out from its number and the segment | A lock for each core. A paused holder would stop its neighbours, and a receiver may write no shared memory but its own. |
| When a block opens under a long deadline | At its frame's end | At the start of its turn. All work would then lie in the turn, but segments of 100 ms would have 100 ms, and the prototype missed 452 in 100,000 with so little. A pause before the turn leaves misses `in_doubt` instead. |
| A short deadline | Commits, sending and the countdown all move by the head start | Opening early with the old feed, which takes the head start out of the lead |
| When a slot is overdue | Once it leaves less than a frame's time | After its air time, as before. That costs nothing now, and a block that is late for its opening does. |
| Misses of a late block | `feed`, up to the share of time lost | All of them, as first built. A block that was 1 ms late then hid any overload. |
| The margin's clock | The boot clock | The block's, as first built. It steps forwards, and a step would cost a cohort with no fault. |
| Priority | By the receivers of [one wave](late-waves.md) on one core | By all of a host's. Sixteen ran at nice 18, and would get 2% of a core beside any other node. |

The head start reaches the verdict. A tower's record of a segment tells of that much earlier a time, so each rule that turns a time into a record
adds it. Runs of earlier releases have none.

Under the looks, receiver r of host h first moved to CPU h + r. So two hosts of 16 receivers began on 17 CPUs of 32.

A receiver of one phone with `scheme = "plain"` peaked at 1.08 MB. It made its new scratch before freeing the old, and each now held the channel's tables.

## What it carries

Kestrel Arena on 32 vCPUs of an AMD EPYC without GFNI: 0ef8dea with looks, and 0f2c5f4 with cohorts. The second also has the shuffled code. Sizing's
cost of a phone is given where we kept it, and where the two are alike the gain is the cohorts' alone. **Each figure is one run**, of 10 s unless stated.

Five runs went side by side, on six vCPUs each. These are the crowds that `--fit` chose, and none missed unless stated:

| Scenario | Looks | Cohorts | µs a phone |
|---|---|---|---|
| 970 slots, spread 950 | 11,000 | 100,000 | |
| 2,500 slots, spread 750 | 84,000 | 120,000 | 36 and 36 |
| 2,500 slots, deadline 200, spread 150 | 42,000, with 170 missed | 120,000 | |
| Segments of 100 ms, 175 slots | 30,000 | 32,000 | |
| One segment of 60 s, at an eighth of the bitrate | 980 | 730,000 | |
| `scheme = "plain"`, 1,028 slots | 540 | 1,900 | 2,030 and 2,111 |
| 970 slots, spread 950, alone on all 32 | 52,000 | 390,000 | |

Outcomes missed in forced layouts, on six vCPUs:

| Layout | Looks | Cohorts |
|---|---|---|
| 2,400 receivers of one phone, spread 750 | 0 | 0 |
| The same, spread 950 | 12,952 of 24,000 | 0 |
| 96 receivers and 80,000 phones, spread 950 | 713,468 of 800,000 | 0 |

Without waves the prototype had missed 2.7% and 7% in layouts like the last two. No case was worse, so the looks went.

## Where the limit is now

On all 32 vCPUs, in 970 slots with a spread of 950, forced:

| Phones | Receivers | Segments | Missed | Median and 99% of `decode_ms` | Longest `latency_ms` |
|---|---|---|---|---|---|
| 560,000, with a host killed | 30 | 12 | 0 | 372, 848 | 12 |
| 640,000 | 30 | 12 | 0.54% | 452, 968 | 17 |
| 640,000, under `perf` | 30 | 12 | 0.31% | 420, 952 | 15 |
| 640,000 | 64 | 10 | 0.006% | 440, 912 | 34 |
| 720,000 | 32 | 10 | 3.1% | 472, 984 | 25 |

The second row took 332 s of CPU in all its processes, and so did `simulate`. `perf` gave receivers 96%, and etcd 0.5%. Planning, sizing, towers, hosts,
collectors and the verdict shared 3.4%. So the limit is the phone's own work, at about 40 µs: 32% of all time is the hash, 29% XORs and 10% dense rows.
A million phones need about 24 µs, which this CPU does not reach. None of these runs had the live page open.

We had expected other nodes to push a receiver aside for its margin. No cohort that counted took over 34 ms of its 50. The slowest receiver reaches the deadline first, while the median phone
is done in under half of the time. Two receivers to a core let the kernel even that out, as in [the first million](../measurements/million.md), and they also use the two spare cores. But they
doubled the longest cohort, and the gain lies beyond what sizing accepts, so the default stays at one.

### With GFNI

One forced run of each at 9133243, with a spread of 950 and 30 receivers, on 32 quiet vCPUs of Zen 5:

| Scenario | Phones | Segments | Missed | µs an outcome | `--fit` advises |
|---|---|---|---|---|---|
| Kestrel Arena in 970 slots | 1,000,000 | 20 | 5.8%, throughout | 29.2 | 470,000 |
| Football in 2,600 slots | 600,000 | 30 | 0.22%, all in one segment | 22.8, and 63 in the dearest segment by sizing's trial | 220,000 |

Both goals are missed. With the other vCPUs idle, a Kestrel phone takes 18.6 µs in `simulate`. The hash has 25% of that, and XORs 29%. Filling the machine makes each vCPU 1.6 times as slow, as if two shared a core.
So 30 receivers end near 950,000 phones with no slack. Football's mean would fit, and its peaks do not.

## The rules in detail, as of 0.6.0

### Cohorts

A real phone has a CPU of its own, and the *margin* in which to use it: `deadline_ms` less the spread. Simulated phones share
cores, so they take turns, in *cohorts* of 1 to 64. The feed brings a block seconds before its end on air, so each cohort's
clock can run ahead of run time: the cohort's start stands for the block's end.

```
 frame begins        opening                            block ends   deadline
      |-----------------|------------------------------------|-margin-|---> run time
                        |-margin-|      the first cohort
                           |-margin-|   the second, as soon as the first is done
```

A layer counts only if it is verified **within the margin of its cohort's start, in wall time, and before the deadline.**
Otherwise the phone keeps the layers below, with the cause `missed`, and gets no second try. So a stall that outlasts the margin costs
each receiver one cohort. The verdict's `latency_ms` counts from the cohort's start, and never exceeds the margin.

| | |
|---|---|
| Opening | A whole block is published at its frame's end. If `deadline_ms` is below `segment_ms`, that is earlier by the difference, which is the [head start](lead.md#the-head-start). So a crowd always has `segment_ms` for a segment's work. |
| A late block | Is published once it is whole, or at its end on air with what it has. If that leaves less than `segment_ms`, it takes the host's [excuse](excuses.md#why-slots-were-missing). Without one, misses are `feed` or `off_air`, up to the share of that time which was lost. |
| A cohort's size | What takes an eighth of the margin, by the wall time of the last cohorts. In each segment it starts at one phone, and at most doubles. |
| Order | Every cohort mixes the groups, and each segment starts with other phones. So overload favours nobody. |
| Receivers that share a core | Take turns in waves, over four fifths of `segment_ms`. A wave has one receiver on a core for each 32 ms of margin, and each group is spread over the waves. Hosts share their cores if they are listed at one address, or run on the same CPUs and network. |

## Crowds that became smaller

Where the looks already had a whole segment and the shuffled code gains little, `--fit` advises fewer phones on a small machine than 5ec6ec6 did. These are variants of Kestrel Arena on two vCPUs of a busy
AMD EPYC with GFNI. The two commits were sized alternately, three times each.

| Scenario | µs a phone, 5ec6ec6 | be1d9364 | Cores for the phones | Advice, 5ec6ec6 | be1d9364 |
|---|---|---|---|---|---|
| Segments of 100 ms, 250 slots | 5 | 4 | 1.47, now 1.03 | 21,000 | 13,000 to 15,000 |
| `corrupt = 0.002`, 1,000 slots | 51 to 54 | 46 to 59 | 1.50, now 1.29 | 20,000 to 22,000 | 13,000 to 16,000 |
| `scheme = "plain"`, 1,100 slots | 342 to 482 | 367 to 477 | 1.50, now 1.28 | 2,300 to 3,200 | 1,600 to 2,000 |
| Systematic layers of 29 Mbit/s in all, 4,200 slots | 605 to 790 | 651 to 1,000 | 1.46, now 1.25 | 1,300 to 1,800 | 740 to 1,100 |

A phone costs the same within the noise, except perhaps in the last row. The rest is sizing, by two changes that [each answered real misses](run-sizing.md). `--fit` takes three fifths of the limit for three quarters.
And the nodes are charged more, which matters little on a large machine.

The machine still carries the old crowds. Forced to 21,000, 20,000, 2,700 and 1,700 phones, two short runs of each missed nothing. But with `plain` the last phone ended at 936 ms of 1,000, and we saw this machine slow by
1.6 times within a run. So the old advice would not keep to one miss in 100,000, and the constants stay.

The profiles of `simulate`, with planning, show no new cost:

| Scenario | The largest shares now | At 5ec6ec6 |
|---|---|---|
| `corrupt` | Dense products over 40%, copies 10%, the hash 8% | Over 39%, 9%, 9% |
| `plain` | Dense products over 59%, elimination 3% | Over 60%, 3% |
| Segments of 100 ms | The hash 15%, planning over 12%, copies 7%, fades 7% | Not profiled |

One flipped bit takes a phone out of its batch for every layer, and we took that for the cost of `corrupt`. [Leaving only for the struck layer](../patches/cohorts-flips.patch) gained nothing: 100,000 outcomes took 5.2 to 5.7 s for
4.6 to 5.0 s, and at `corrupt = 0.0003` 5.9 to 6.4 s for 5.8 to 6.7 s. The time goes to dense rows, which no batch shares.

A deadline of 5 ms on two cores is now refused. 5ec6ec6 took 200 phones there, and was `broken`. One huge plain layer is refused as well, as it was by 5ec6ec6 for 100 phones.

## The live page under load

Kestrel Arena ran in 975 slots for 20 segments on the same two vCPUs, with Chromium on others. Each row is one run, and the page ended on the verdict in both.

| Phones | Between two answers | Between two changes of the answer's length, on air | The page's longest task | Missed |
|---|---|---|---|---|
| 34,000, by `--fit` | 1.0 to 1.2 s | 1.1 to 2.2 s | 135 ms | 31 of 680,000 |
| 1,000,000, forced | 1.0 to 1.8 s | 10 s | 96 ms | 90% |

So the page keeps up with a crowd that fits here. The server reuses a judgement for 20 times as long as it took, which would explain the 10 s. The 31 misses are less than one cohort, and
still over one in 100,000. The machine was not quiet, and we did not trace them.
