# One search for every budget

## The problem

The planner of 5ec6ec6 had three searches for a budget: one for constant sizes, one for a run's mean, and one
for its peak. The peak's started from the mean's result. So a match that may shed nothing, which is the default,
first paid for a certified mean that nobody read. Each offer of a refusal paid for it again, and then for a
whole search for the bitrate and the codes. Modes, protections and spreads were tried by three different loops, and the rivals
of `--compare` had a fourth. The pages held a further search, for their advice.

Times are CPU seconds of one run, on one core of a busy AMD EPYC with GFNI. They are good to about a fifth.

## What we chose

- **A policy can be for one segment.** Before, that took a new problem and new tables.
- **Each segment is a steady run.** The neediest is searched as one, with a profile fitted to it. The same function
  then goes on from there for all the covers. The mean is the same search again, and runs only if somebody asks.
- **A start is an order of slots under a restriction.** The likeliest goes first. The others run side by side, and
  only have to beat it.
- **A limit on the budget changes no answer.** An offer is a search that may give up above the scenario's budget. It
  used to clip its probes there, so it could find what the real planner would not. It now makes the same probes. Those
  above the limit are taken to pass, and are certified only if an answer rests on them.
- **An offer ends at the first certificate.** The planner accepts a budget whenever the plan with every slot for the
  promises passes, so the bitrate need not be sought.
- **Two functions step and halve,** one for whole numbers and one for factors. Budgets, offers, the one stream, advice and the
  three headrooms had eight.

## What each change gains

From 47d292c, which has the shuffled code's law, the one estimator and the pool, to 6132cef:

| Scenario | Part | Before | After | Mostly from |
|---|---|---|---|---|
| kestrel-arena | The plan | 1.8 | 1.8 | |
| | Headrooms | 0.32 | 0.27 | |
| | A live sender's unforeseen segment | 0.30 | 0.20 | No new tables |
| Football | The plan | 6.1 | 3.2 | No mean, and one split for each cover |
| | Offers, a few slots short | 29.3 | 6.5 | No mean, no bitrate |
| full-match | The plan | 7.1 | 5.0 | No peak budget without the margin |
| Its first 300 segments | Offers | 9.0 | 5.1 | No bitrate |
| Seven modes, refused | The plan and offers | 6.4 | 4.0 | No tables for hopeless modes |

The last column is our reading of profiles. These were measured by themselves:

| Change | Gain |
|---|---|
| No tables for a mode that Markov's inequality rules out | They were 3.0 of the 8.2 s of seven modes. A mode that is hardly heard needs columns of thousands of packets. |
| Probes above the limit wait, and covers stop at their first miss | The smallest budget of the audit's slowest scenario: 32 s to 20. |
| No divisions where a trace's frames are laid over each other | From 23% of that scenario's time to 9%. |
| The covers begin at the neediest segment's prices | Peak budgets of 3,452 for 3,461 and 2,596 for 2,603. |

| Smallest budget | 5ec6ec6 | 6132cef |
|---|---|---|
| kestrel-arena, tight-cell, same-average, long-fades | 1,022, 725, 800, 1,177 | The same |
| The capped ladder | 1,212 | 1,212 |
| Football, and with `shed_peaks` | 2,605, 1,389 | 2,596, 1,387 |
| full-match, and its peak | 1,198, 3,452 | 1,199, 3,452 |
| Eight modes, and its peak | 437, 507 | 437, 509 |

## Against 5ec6ec6

The questions of `bench/run answers`, on 32 quiet cores of an AMD EPYC without GFNI. The two programs took turns, three
times. Each cell has the median wall seconds and their range. The gain is that of the law, the estimator, the pool and this search together.

| Question | 5ec6ec6 | CPU | 9c2fa3e | CPU | Ratio | Goal |
|---|---|---|---|---|---|---|
| kestrel-arena | 4.51 (4.38 to 4.69) | 6.4 | 0.84 (0.79 to 1.24) | 3.0 | 0.19 | 0.11, missed |
| Football, in 2,700 slots | 4.58 (4.54 to 4.94) | 9.4 | 1.14 (1.14 to 1.15) | 7.7 | 0.25 | 0.33 |
| full-match | 12.7 (11.7 to 13.0) | 31.6 | 1.19 (1.16 to 1.32) | 9.6 | 0.09 | 0.14 |
| Its first 300 segments, refused | 22.2 (20.2 to 23.3) | 144 | 1.55 (1.53 to 1.58) | 15.2 | 0.07 | 0.14 |
| Seven modes, refused, on four cores | 12.7 (12.1 to 13.0) | 26.4 | 1.82 (1.71 to 1.89) | 6.0 | 0.14 | 10 s |
| The same with traces | 4.55, once | 10.0 | 2.80 (2.68 to 2.93) | 8.7 | 0.62 | 10 s |
| tight-cell, `--compare` | 6.14 (5.99 to 6.50) | 15.8 | 1.06 (1.02 to 1.14) | 4.4 | 0.17 | |
| A sweep of 12 budgets | 2.16 (2.12 to 2.74) | 21.7 | 0.61 (0.57 to 0.65) | 9.4 | 0.28 | |
| Eight modes, 5,400 segments | 30.3, once | 60.3 | 3.53 (3.46 to 3.71) | 33.6 | 0.12 | |
| 3,000 spots, refused | Not run | | 9.10 (8.89 to 9.25) | 138 | | |

Kestrel Arena's [longest chain](thread-pool.md) is half a second before any thread has to wake. The goal for seven modes came
from a scenario that took 139 s. Neither of ours is that slow on 5ec6ec6, so they meet the 10 s and cannot show the ratio of 0.07.

The audit's four slowest tests are no cheaper than before: three took 380 to 580 s of CPU, where they took 440 to 500.

## What went wrong

- **The first version made the slowest audit twice as slow.** Its scenario has varying sizes, three modes, and a trace
  under shared fades. Six starts each climbed past the budget that they had to beat, certified every cover there,
  and halved their way back. We had timed only chains.
- **New prices for the covers.** The loop settled them again for the whole run, which moved a packet of the neediest
  segment. Its fresh certificate then failed, and the peak budget rose by a step of 0.25%.
- **A sample before every search for the bitrate.** We wanted no difference between one plan and many. For one
  plan it only put noise in place of the last certificate's corrections, so it went again.
- **We blamed that sample for 0.75% of the tight cell's bitrate,** in its own frame. The cause was older. With whole packets the
  prices swing, and had stopped on the cautious side: 96, 161 and 194 packets where 95, 160 and 190 do. Prices at
  a tenth, with the limits holding the promises, give 3,722 kbit/s for 3,698. The old search had 3,726. At 760
  slots we were still 0.4% below it, for the cause in [S251](../bugs/S251-a-packet-for-an-unused-margin.md).
- **A headroom that began at the group's own loss** differed in the fourth digit between two groups on one plan.

## What we did not reach

**The planner did not shrink.** The aim was 9,500 lines, and it has 13,200. The searches, segments and reports have
5,960, of which 430 came from the pages, and had 5,550. The loops that went were short. What is long is the work between them:
splitting, the profile, risk, the guard, luck on traces and five rivals. Each has a feature or a bug behind it. A real
cut would give up the exact predictions of constant sizes, or the profile, which is worth 1.4% of the slots.

**A steady run is still told apart,** in about 20 places where there were 42. The loop is the same, but
`tolerances.h` gives it two sets of numbers, and it learns in two ways: a certificate of one plan corrects the tables,
and that of a mean lowers an aim ([prices](planner-prices.md) says why).

**Starts that give the same plans are still all certified.** In that slowest scenario we saw two starts make the very same
probes. A memory of certificates would spare that, as would one search for all points of a sweep over budgets. We built neither.

**3,000 spots take 84 s of CPU** with their offers, eleven times what 300 take.

## Measurements from before 0.6.0 was finished

### Figures

Budgets are in slots. The time is the CPU time of one `plan`, on one core of a busy AMD EPYC with GFNI, and is good to about a
fifth. More cores share it. `bench/run answers` measures the wait on your machine, and `bench/run planner`
a tower's time for each segment. `--scenario FILE` adds a row to either.

| Scenario | For every segment | With `shed_peaks` | Both with `spread_ms = 750` | CPU at 750, s |
|---|---|---|---|---|
| kestrel-arena | 965 | 965 | 1,022 | 2.1 |
| tight-cell | 716 | 716 | 725 | 1.3 |
| same-average | 788 | 788 | 800 | 0.6 |
| long-fades | 1,098 | 1,098 | 1,177 | 0.6 |
| full-match, 5,400 segments | 3,281 | 1,159 | 3,452 and 1,199 | 5.5 |
| The same with `protect = "group"` | | | 2,994 and 1,030 | 18 |
| Its first 300 segments, refused with offers | 2,625 | 1,379 | 2,765 and 1,426 | 8.8 |
| Football, 2,984 segments | 2,426 | 1,373 | 2,596 and 1,387 | 4.4 |
| Sports clips, 577 segments | 1,145 | 999 | 1,212 and 1,055 | 4.4 |
| Eight modes, 5,400 segments, `variation = 0.2` | | | 509 and 437 | 20 |
| Four groups of traces in seven modes, refused with offers | | | 402 | 8.1 |
| 300 spots, refused with offers | | | 870 | 7.7 |
| 3,000 spots, refused with offers | | | 1,074 | 84 |

An empty cell was not measured. With `spread_ms = 0`, kestrel-arena needs 1,424 slots. `--compare` doubles tight-cell's time.
On 32 quiet cores, kestrel-arena answers in 0.8 s, football in 1.1, full-match in 1.2 and 3,000 spots in 9.

Football and the sports clips are real ladders on Kestrel Arena's crowd, and are not in this repository.
Football is `AsianCup_China_Uzbekistan` of
[Live-Video-Streaming-Challenge](https://github.com/AItransCompetition/Live-Video-Streaming-Challenge), and
the clips are from [Comyco-Video-Description-Dataset](https://github.com/godka/Comyco-Video-Description-Dataset).
Neither is true layered video: each layer is its rung less the one below, scaled to Kestrel Arena's mean rates.

## The rules in detail, as of 0.6.0

### The smallest budget

`min_budget` is the fewest slots for which the planner found a certificate. A [faster code](../../docs/internals/coding.md) never
raises it. It is found to the slot with constant sizes, and otherwise to 0.25%. The search also tries each likely
[mode](../../docs/scenario.md#modes) alone, and the worst phone where only the group is protected. So neither freedom costs slots.

Larger budgets are accepted. Traces and alternating losses are the exception, since their losses can fall in
step with the slots at one budget and not at the next:

| If your budget falls | Then |
|---|---|
| Badly, under every shift of the layers that is tried | It is refused, and `min_budget` is the next above it that fits. The few budgets just above the smallest are checked beforehand. |
| Unusually well, with constant sizes | It is accepted, and `min_budget` is no higher than it. |

For the same reason, a plan of a few packets on a trace can deliver a few percent less in one slot more.

### Too small a budget

`plan`, `simulate` and `run` exit 3 before any packet. They first print the limiting group and the smallest
budgets, and then look for single changes that would fit. Each offer has been planned and certified. With your
own `coding.packets` nothing is refused, but `plan` names the changes with which those would do.

| `would_fit` | Change |
|---|---|
| `video_share` | Every layer at this share of its bitrate |
| `limiting_target` | This target for the limiting group |
| `top_target` | No target above this layer |
| `coverage` | This coverage for every group that has more |
| `spread_ms` | This spread, the longest that a scenario may set |
| `capped` | `true`: an encoder that obeys a [cap](../../docs/model.md#peaks), where sizes vary |
| `shed_peaks` | `true`: planning for the run's mean |
| `subframes`, `mhz` | Only with a standard [carrier](../../docs/scenario.md#the-carrier): the least of either, with all its slots in use |

`--best-effort` goes ahead with the first of these that fits. The verdict still judges the targets as written.

1. The promises without their margin: `plan_for` falls to `promise`.
2. The promises over the whole run, with peaks shed.
3. As much bitrate up to each phone's target as there is room for. If that leaves some groups on target less than a
   tenth of the time, it keeps the promises of the others where it can.
