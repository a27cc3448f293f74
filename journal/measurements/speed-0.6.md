# Speed of 0.6

Planning, budgets and phones, against release 0.5.0 (5ec6ec6) and [the first version](baseline.md) (88d8a97).
Versions took turns three times with no warm-up, and each cell has its runs in order. Ratios are of medians.

*Zen 3* is a virtual machine with 32 vCPUs of an AMD EPYC (family 25, 2.45 GHz, no GFNI) that ran nothing else. We used two,
one for 0d2a3c54 and one for d920ad2a. *Zen 5* is an AMD EPYC of family 26 with GFNI, which was busy with other work.

## The goals

| Against 5ec6ec6, unless it says otherwise | Goal | Measured | |
|---|---|---|---|
| Time to plan Kestrel Arena | 0.11 | 0.23 | Missed |
| Football | 0.33 | 0.21 | Met |
| full-match | 0.14 | 0.09 | Met |
| Its first 300 segments, refused | 0.14 | 0.06 | Met |
| Traces in seven modes, refused, on four cores | 10 s, and 0.07 | 4.0 s, and 0.66 | The time is met, and the ratio missed |
| Most growth of a budget at the same spread | 0.5% | 0.08% | Met |
| Most loss of bitrate at the same budget and spread | 0.25% | 0.11% | Met at five budgets. [One other](../decisions/shuffled-decoder.md#at-the-new-default-spread) had lost 0.32%. |
| Phones without GFNI, the mean of five works | 5 times as fast | 4.2 | Missed |
| Football without GFNI | 14 | 13.8 | Missed, by less than the runs differ |
| Cost of four times the bitrate, against our own | At most 5.6 times | 3.8 | Met |
| Phones with GFNI, the mean, on a busy and on a quiet machine | 3 times as fast | 2.4 and 2.5 | Missed |
| Football, likewise | 6 | 6.6 and 4.6 | Met only on the busy one |
| Kestrel Arena against ISA-L, likewise | 6 | 4.2 and 4.1 | Missed |
| The tight cell against ISA-L, likewise | 4 | 2.2 and 2.5 | Missed |

The search for [cliffs](../decisions/shuffled-decoder.md#against-050) was not repeated.

## Planning

Wall seconds on Zen 3, and the median CPU seconds. Questions with a number of cores ran side by side, each on its own cores.
The others had all 32.

| Question | 5ec6ec6 | CPU | 0d2a3c54 | CPU | Ratio |
|---|---|---|---|---|---|
| kestrel-arena | 4.56, 4.60, 5.40 | 6.8 | 1.03, 1.09, 1.05 | 4.1 | 0.23 |
| Football, in 2,700 slots | 4.72, 5.59, 5.93 | 11.3 | 1.17, 1.17, 1.18 | 8.6 | 0.21 |
| full-match, in 1,215 slots, at d920ad2a | 13.5, 12.4, 12.5 | 31.1 | 1.20, 1.04, 1.10 | 10.1 | 0.09 |
| Its first 300 segments, refused | 27.8, 28.5, 29.9 | 145 | 1.69, 1.64, 1.69 | 18.4 | 0.06 |
| Seven modes, refused, 4 cores | 16.2, 17.1, 17.6 | 34.1 | 2.49, 2.40, 2.65 | 7.8 | 0.15 |
| The same with traces, 4 cores | 5.96, 6.68, 6.03 | 13.5 | 3.74, 4.06, 3.99 | 11.9 | 0.66 |
| tight-cell, `--compare` | 6.42, 8.13, 7.94 | 19.5 | 0.95, 1.07, 1.01 | 5.8 | 0.13 |
| long-fades, a sweep of 12 budgets | 2.28, 2.80, 2.70 | 26.7 | 0.54, 0.54, 0.58 | 10.0 | 0.20 |
| Eight modes, 5,400 segments, 8 cores | 34.1, 37.0, 35.1 | 70.4 | 6.36, 6.82, 7.43 | 42.3 | 0.19 |
| 3,000 spots, refused, 8 cores | 31.2, 34.4, 33.2 | 134 | 15.9, 14.2, 15.3 | 93.9 | 0.46 |
| full-match, in its own 1,175 slots | 43.3, 44.7, 46.9 | 144 | 1.24, 1.28, 1.28 | 11.0 | |
| Football, in 2,600 slots, 8 cores | 28.3, 31.8, 31.4 | 74.0 | 1.65, 1.65, 1.62 | 8.1 | |

- The last two rows flatter us. 5ec6ec6 refuses those budgets and looks for offers, where we accept them.
- Kestrel Arena is bound by [its longest chain](../decisions/thread-pool.md#what-it-gains), and keeps only four cores busy on average. On the second machine it took 0.81 s.
- The goal for seven modes came from a scenario that took 139 s. Neither of ours is that slow on 5ec6ec6.
- Traces gain least.

## Budgets

`min_budget`. The same spread is three quarters of the deadline, given to both programs. Ours are of 07355810.

| Scenario | 5ec6ec6 | At the same spread | By default |
|---|---|---|---|
| kestrel-arena, half-time | 1,022 | 1,022 | 965 |
| tight-cell | 725 | 725 | 716 |
| same-average | 800 | 800 | 788 |
| long-fades | 1,177 | 1,177 | 1,098 |
| bad-day | 423 | 423 | 409 |
| full-match | 1,198 | 1,199 | 1,159 |
| measured-venue | 315 | 315 | 299 |
| measured-venue, as 0.5.0 had it | 296 | 296 | 282 |
| lte-modes, as 0.5.0 had it | 568 | 567 | 547 |
| multicast/room | 134 | 134 | 133 |
| sweeps/sparse-binary | 25 | 25 | 25 |
| The capped ladder | 1,212 | 1,212 | 1,145 |
| Football | 2,605 | 2,596 | 2,426 |

5ec6ec6 has no answer for lte-stadium or three-cameras, which need 253 and 1,370 slots.

The planned mean bitrates, with a spread of 750 ms in both:

| | Kestrel Arena | Tight cell | Measured venue | Capped ladder | Football |
|---|---|---|---|---|---|
| Slots, and segments | 1,028, 30 | 729, 30 | 317, 30 | 1,192, 100 | 2,058, 100 |
| 5ec6ec6, kbit/s | 3,581.6 | 3,128.1 | 1,155.4 | 3,909.6 | 4,112.6 |
| 07355810 | 3,585.9 | 3,124.7 | 1,155.4 | 3,909.7 | 4,112.2 |

Our first try at the budgets showed growth of up to 36%. It gave the new program the `spread_ms` of the old plan. But that is the spread for the scenario's own
budget, 50 ms in Kestrel Arena, and not for the smallest.

## Phones without GFNI

Microseconds that one more phone adds to a segment on Zen 3, at 0.5% above each version's own smallest budget. It is the slope between 60,000
and 400,000 outcomes. Works ran side by side, and each version had its own venue file. Every larger crowd's verdict was checked, and was `kept`.

| Work | Slots | kbit/s | 5ec6ec6 | d920ad2a | Speed-up | Worst pair |
|---|---|---|---|---|---|---|
| Kestrel Arena | 1,028 to 970 | 3,580 to 3,494 | 64.2, 85.2, 63.7 | 49.1, 31.9, 34.4 | 1.9 | 1.3 |
| Tight cell | 729 to 720 | 3,127 to 3,076 | 35.9, 41.6, 34.0 | 48.7, 34.7, 35.2 | 1.0 | 0.7 |
| Measured venue | 298 to 301 | 1,155 | 31.7, 33.7, 27.8 | 8.6, 5.7, 6.2 | 5.1 | 3.7 |
| Capped ladder | 1,192 to 1,125 | 3,911 to 3,900 | 288, 310, 274 | 39.5, 26.1, 27.9 | 10.3 | 7.3 |
| Football | 2,058 to 1,946 | 4,112 to 4,108 | 387, 410, 353 | 36.6, 23.9, 28.0 | 13.8 | 10.6 |
| Geometric mean | | | 96.0, 108.7, 89.8 | 31.2, 20.9, 22.6 | 4.2 | 3.1 |
| Kestrel Arena at four times the bitrate | 3,870 | 13,911 | | 148, 132, 129 | | |

In our first turn the vCPUs waited 43 s for their host, against under 2 s in every other. That turn gives all the worst pairs.
Four times the bitrate cost 3.0, 4.1 and 3.7 times as much. [The roofline](../decisions/shuffled-decoder.md#the-roofline) says what is left to gain.

### What streams cost

Nothing that we can measure. 0c01c525 is the last commit without [them](../decisions/streams.md). The two programs ran at the same time, with 200,000 and 1,000,000 outcomes.

| Work | 0c01c525 | d920ad2a |
|---|---|---|
| Kestrel Arena | 37.0, 33.5, 34.5 | 38.1, 34.0, 34.3 |
| Tight cell | 39.4, 34.0, 36.3 | 38.1, 33.5, 36.3 |
| Measured venue | 8.3, 6.0, 5.8 | 7.8, 6.0, 5.6 |
| Capped ladder | 27.1, 27.8, 27.8 | 29.2, 26.2, 27.0 |
| Football | 26.2, 24.2, 23.6 | 24.5, 24.9, 24.0 |
| Geometric mean | 24.4, 21.5, 21.7 | 24.1, 21.4, 21.4 |

## Phones with GFNI

The same budgets on Zen 5, with 60,000 and 240,000 outcomes. The works had eight of its 32 vCPUs to themselves, but **its load average was 37 to 40**.
Every verdict was `kept`.

| Work | 5ec6ec6, or ISA-L | 07355810 | Speed-up | Worst pair |
|---|---|---|---|---|
| Kestrel Arena | 30.4, 36.6, 40.3 | 27.7, 26.6, 24.6 | 1.4 | 1.1 |
| Tight cell | 26.9, 25.8, 30.5 | 23.5, 29.6, 29.6 | 0.9 | 0.9 |
| Measured venue | 13.5, 10.4, 14.5 | 3.9, 4.3, 4.3 | 3.1 | 2.4 |
| Capped ladder | 86.4, 89.3, 78.7 | 25.2, 24.1, 25.8 | 3.4 | 3.1 |
| Football | 116.9, 118.7, 120.4 | 21.0, 17.8, 17.9 | 6.6 | 5.6 |
| Geometric mean | 40.7, 40.1, 44.2 | 16.8, 17.1, 17.1 | 2.4 | 2.4 |
| Kestrel Arena, against ISA-L 2.32 | 94.8, 114.0, 112.5 | 27.7, 26.6, 24.6 | 4.2 | 3.4 |
| Tight cell, against ISA-L 2.32 | 69.3, 65.0, 63.9 | 23.5, 29.6, 29.6 | 2.2 | 2.2 |

- ISA-L's time is decoding alone, at each group's mean loss, for the layers that our phones reached. Ours includes the channel, the hash and storing.
  It is also a median of 1,001 decodes where ours is a sum, which may favour it on a busy machine.
- No pair reaches the goal for the mean, or either goal against ISA-L.
- The tight cell is no faster than in 0.5.0, and may be slower.
- An earlier try got no verdict from 5ec6ec6 on the venue. We get the same if we give it today's file and the old file's 298 slots: it refuses, since it needs 315.
  That try's script is lost, so this is only the likely cause.

### On a quiet machine

The same again, with at most three other cores at work. Other tenants still share its physical cores, so our own times vary by half.

| Work | 5ec6ec6, or ISA-L | 8697ed13 | Speed-up | Worst pair |
|---|---|---|---|---|
| Kestrel Arena | 26.4, 28.1, 27.0 | 12.6, 18.9, 19.4 | 1.4 | 1.4 |
| Tight cell | 19.0, 21.4, 18.9 | 21.8, 25.4, 19.3 | **0.9** | 0.8 |
| Measured venue | 10.4, 12.9, 8.8 | 2.8, 3.4, 2.9 | 3.6 | 3.0 |
| Capped ladder | 62.2, 64.8, 61.5 | 14.3, 16.9, 12.6 | 4.3 | 3.8 |
| Football | 85.5, 81.0, 77.6 | 17.6, 18.3, 11.6 | 4.6 | 4.4 |
| Kestrel Arena, against ISA-L 2.32 | 62.4, 91.7, 78.3 | 12.6, 18.9, 19.4 | 4.1 | 4.0 |
| Tight cell, against ISA-L 2.32 | 46.1, 55.5, 56.3 | 21.8, 25.4, 19.3 | 2.5 | 2.1 |

The tight cell is slower than in 0.5.0 in every pair. These are the 22 dearest functions of one profile each, over 1,200,000 outcomes at 18.3 µs with planning:

| Share of the time | Hashing | XOR rows | Copying | Solving and writing programs | Dense rows | The channel, and finding packets |
|---|---|---|---|---|---|---|
| Kestrel Arena | 24% | 26% | 5% | 13% | 9% | 5% |
| Tight cell | 20% | 33% | 1% | 18% | 7% | 6% |

The first three are the loops of [the roofline](../decisions/shuffled-decoder.md#the-roofline), and take 10 µs in both. The goals against ISA-L allow 13 and 14 µs in all.
So they need everything else to cost half or less of its 8 µs, and no function there has over 5% of the time.
The tight cell's phones get fewer bytes than Kestrel Arena's, but spend more on rows and solving. We would look first for a code with fewer terms there.

## Against the first version

88d8a97 has no spread. It ran the four examples of [its own page](baseline.md), on Zen 3. We did not try it on traces or ladders.

| | Kestrel Arena | Tight cell | Same average | Long fades |
|---|---|---|---|---|
| `min_budget` of 88d8a97 | 1,410 | 752 | 908 | 1,653 |
| Ours with `spread_ms = 0` | 1,424 | 752 | 906 | 1,643 |
| Ours by default | 965 | 716 | 788 | 1,098 |
| Seconds to plan, 88d8a97 | 0.58, 0.58, 0.57 | 0.20, 0.17, 0.21 | 0.20, 0.20, 0.20 | 0.30, 0.29, 0.29 |
| 0c01c525 | 1.11, 0.81, 0.80 | 0.69, 0.47, 0.44 | 0.45, 0.31, 0.27 | 0.56, 0.31, 0.33 |
| d920ad2a | 1.09, 0.81, 0.81 | 0.51, 0.44, 0.44 | 0.36, 0.31, 0.27 | 0.56, 0.32, 0.30 |
| Median CPU seconds, 88d8a97 and d920ad2a | 0.6, 3.3 | 0.2, 1.8 | 0.2, 0.7 | 0.3, 0.8 |
| A phone's µs, 88d8a97 | 242, 262, 222 | 211, 235, 195 | | |
| d920ad2a | 49.1, 31.9, 34.4 | 48.7, 34.7, 35.2 | | |
| Its kbit/s, 88d8a97 and d920ad2a | 3,616, 3,494 | 3,221, 3,076 | | |

- Phones are 7.0 and 6.0 times as fast. The worst pairs are 4.9 and 4.3.
- Budgets are 5 to 34% smaller, and the spread is nearly all of that. Without it Kestrel Arena needs 1% more, which the planner [gave up on purpose](../decisions/planner-prices.md).
- **Planning is slower than in the first version:** 1.1 to 2.2 times the wait on 32 cores, and 3 to 9 times the CPU.

## To repeat it

Football and the capped ladder are [real ladders](../decisions/one-search.md) on Kestrel Arena's crowd, and are not in this repository.
88d8a97 builds with plain CMake once `libjs-chart.js` is installed.

```sh
bench/run answers --against 5ec6ec6 --scenario football.toml   # the questions, one at a time
build/layercast plan examples/full-match.toml --set budget=1215 --set spread_ms=750
for phones in 2000 13333; do
  time build/layercast simulate examples/kestrel-arena.toml --set budget=970 \
    --segments 30 --phones $phones --threads 1 --out timing-$phones
done
```

A phone's cost is the difference in user and system time, over the 340,000 outcomes between the two. The ladders play their first 100 segments, and the
others 30. `bench/run goals` times ISA-L as we did, but counts planning in our own time.
