# Speed of 0.8.0

Budgets, times and crowds, against 0.7.0 (491e7f72) and [the first version](baseline.md) (88d8a97). Each pair took turns three times, on 32 vCPUs of an AMD EPYC (Zen 3, kernel `avx2`).
We ran nothing else there, but its host had other tenants, and [its speed varies by a third](../decisions/full-machines.md#the-machines-speed-comes-in-spells). So compare only runs in the same place of a list.
Each program planned its own examples.

## Against 0.7.0

| Example | Smallest budget, 491e7f72 and 4a7bba9e | Seconds to plan, 491e7f72 | 4a7bba9e | Median CPU seconds of each |
|---|---|---|---|---|
| `kestrel-arena.toml` | 965 | 1.1, 1.1, 0.9 | 1.1, 1.1, 0.9 | 4.0, 4.1 |
| `tight-cell.toml` | 716 | 0.6, 0.6, 0.5 | 0.6, 0.6, 0.4 | 2.2, 2.2 |
| `same-average.toml` | 788 | 0.3, 0.3, 0.2 | 0.3, 0.3, 0.3 | 0.7, 0.7 |
| `long-fades.toml` | 1,098 | 0.4, 0.3, 0.3 | 0.4, 0.3, 0.3 | 0.9, 0.9 |
| `measured-venue/venue.toml` | 336 | 0.8, 0.8, 0.5 | 0.7, 0.7, 0.6 | 2.2, 2.3 |
| `full-match.toml` | 1,159 | 1.4, 1.7, 1.3 | **2.3, 2.2, 1.9** | 15.3, 13.7 |
| `three-cameras.toml` | 1,370 | 2.7, 2.6, 2.2 | 3.0, 2.7, 2.1 | 31.5, 28.3 |
| `lte-stadium.toml` | 253 and 180 | 1.7, 1.5, 1.3 | **2.9, 3.1, 2.3** | 3.0, 8.1 |

No budget rose. The whole match takes a tenth less CPU, but the wait is half as long again, which we did not trace. The stadium's file has changed too, so its row does not compare the planners alone.

A phone is [1.17 times as fast with AVX2, and 1.27 times with GFNI](../decisions/phone-cycles.md#against-070), for a goal of 1.8. We did not time that again, since `src/core` had not changed from 6444f18c to 4a7bba9e.

This is the crowd of `run kestrel-arena.toml --set budget=970 --phones 20000000 --fit`, in thousands. Every run was `kept`, and missed nothing. The goal was three times.

| Ours | 491e7f72 | Ours | Times |
|---|---|---|---|
| 4a7bba9e, which filled 85% and [could miss](../bugs/Z2700-sized-in-a-quick-spell.md) | 230, 250, 270 | 645, 655, 811 | 2.8, 2.6, 3.0 |
| The same, filling 75% | 250, 250, 250 | 604, 568, 627 | 2.4, 2.3, 2.5 |
| 6dfba41c, with that fix, for five minutes | 270, 260, 240 | 620, 682, 672 | 2.3, 2.6, 2.8 |

## Against the first version

Ours is 4a7bba9e with `--fit` at 75%. A phone's cost is the slope of `simulate --threads 1 --segments 30`, at 0.5% above each program's own smallest budget. It is between 600 and 3,000 phones for 88d8a97, and five times those for ours.

| | Kestrel Arena | Tight cell | Same average | Long fades |
|---|---|---|---|---|
| Smallest budget, 88d8a97 | 1,410 | 752 | 908 | 1,653 |
| Ours | 965 | 716 | 788 | 1,098 |
| Seconds to plan, 88d8a97 | 0.58, 0.56, 0.57 | 0.17, 0.17, 0.18 | 0.26, 0.20, 0.22 | 0.31, 0.30, 0.30 |
| Ours | 1.08, 0.97, 0.87 | 0.53, 0.54, 0.45 | 0.33, 0.31, 0.29 | 0.45, 0.36, 0.31 |
| A phone's µs, 88d8a97 | 247, 218, 219 | 197, 192, 192 | | |
| Ours | 26.5, 23.3, 22.2 | 36.3, 33.6, 32.3 | | |
| The crowd that 88d8a97 advises, in thousands | 67, 85, 85 | | | |
| That of our `--fit` | 596, 616, 670 | | | |

- Budgets are 5% to 34% smaller, [nearly all by the spread](speed-0.6.md#against-the-first-version).
- Phones are 9.4 and 5.7 times as fast, and the worst pairs 9.3 and 5.4. The crowd is 7.2 to 8.9 times as large. We did not rehearse the first version's.
- **Planning is slower:** 1.2 to 3.1 times the wait, and 3 to 12 times the CPU.

## How far from the hardware's limit

| | We stopped at | The limit | |
|---|---|---|---|
| A Kestrel phone on Zen 4, with GFNI | 17.9 µs | 12 | [Its three loops alone](../decisions/phone-cycles.md#the-roofline), with this code and this checksum |
| The same with AVX2 | 26.1 µs | 16 | |
| Its crowd on 32 vCPUs of Zen 3 | 60% to 74% of `simulate`'s rate | About 90% for half a minute | [The rest](../decisions/full-machines.md#after-the-fix) is kept for the machine's slow spells. |

**1,250,000 phones were never tried with GFNI.** With a host's and the back end's work taken off, 32 cores accept them at up to 23 µs each, with all cores busy. On Zen 3 the trial reads 31 to 41 µs, and they are refused.
The only Zen 4 that we had was never idle for long enough. On four of its vCPUs, beside other work, the trial read 22.4 µs. So it may just accept them, with next to no room for a slow spell. To settle it:

```sh
bench/crowd-trial --segments 60 --phones 1250000 --kill 3
bench/crowd-trial football.toml --set video.capped=true --segments 60 --phones 1250000 --kill 3
```
