# How full one machine runs

## The problem

On 32 vCPUs `--fit` took 44% of the phones that `simulate` sustains with Kestrel Arena, and a quarter with capped football. Three margins lay on top of each other:

- A receiver might fill four fifths of a core, and two cores had none.
- `--fit` took three fifths of that, in case the cores had been timed while their neighbours idled.
- Every segment counted as the dearest one.

All three date from before [retries and the head start](stalled-cores.md). `bench/crowd-trial` made the figures below, on quiet machines of 32 vCPUs with AVX2 and no GFNI, at 0.5% above the
smallest budget. Each is one run of 15 to 40 s unless it says otherwise. `simulate`'s own rate varied from 602,000 to 711,000 a second there, so a share is good to about five points.

## More receivers than cores

Phones are dealt to receivers for good. With one to a core, the slowest core limits the crowd while the others idle. With more, a receiver that is behind gets a whole core
as soon as another has finished. Kestrel Arena was forced:

| Receivers | Of `simulate`'s | Missed | Largest backlog, ms |
|---|---|---|---|
| 30, as before | 76%; 86%; 90%; 94% | 0; 0; 0; 63,974 | 517; 666; 983; 998 |
| 32 | 90% | 0 | 352 |
| **48** | 90% | 0 | 181 |

So no receiver of a fitted crowd needs over 0.56 of a core. The spare cores for the nodes' bursts are gone, since a retry mends those. We did not try two to a core: under a margin of 50 ms they
would share [lanes](lanes.md), of which there is again one to a core. Raceway, at 76% and 80%, had a backlog of 100 ms with 48 and with 30 alike.

## The margins follow the machine's size

| Option | Judgement |
|---|---|
| Fill every machine to 85% | Not built. On two vCPUs a phone has gone from 17 to 30 µs within seconds, and no backlog outlasts that. |
| Shed phones on air | Not built. The verdict would be of a crowd that changes with its own losses. |
| **The old margins up to 8 cores, a fifth of them from 32 on, and a line between** | A timing of 32 busy vCPUs already meets busy neighbours, and the kernel evens out those that are slow. |

At 32 cores `run` accepts 92% of the room, and `--fit` took 85%, [which proved too much](#the-machines-speed-comes-in-spells). By itself that is 1.85 times the crowd. **Nothing between 8 and 32 cores was measured**, and a small machine still runs half empty.
A refusal still advises three fifths, since that must be accepted when the machine is timed again.

## The trial

It read 10% above `simulate`, where the rehearsal itself was 3% to 5% above. Each thread's first cohorts, with their page faults and the block's headers, were a large part of a trial of 100 ms, and a receiver is charged for those anyway.
And the worst of three trials counted. Now the first quarter is not timed, and the median counts. On six vCPUs the trial went from 29 and 31 µs to 27 and 28, for 25 to 28 in `simulate`.

## The dearest stretch

A heavy crowd may fall a second behind. Half of that is now given to peaks, and the other half stays for stalls and a late feed. The pace is the greatest sum of any stretch's costs, over its frames and that half second.

The [search for the dearest segment](dearest-segments.md) gives each segment the cost of the most alike that it played. Our first version took the pace from those guesses alone. But the greatest of 96 noisy
timings is too high, so the ratio would be too low, and the crowd too large. Now the guesses only find the stretch. Up to twelve of its segments are then timed in turns with the dearest.

| Scenario | The pace, of the dearest segment's | The crowd gains |
|---|---|---|
| Kestrel Arena | 1 | Nothing |
| Capped football, 300 segments and all 2,984 | 0.88 and 0.86 | 14% and 16% |
| Raceway | 0.93 | 7% |

We had expected far more for football. Its dear scenes last many seconds, and cost about 1.3 times its mean. **So three quarters of `simulate`'s mean rate is out of reach there:** forced to 76% and 78%, it missed
14,667 and 49,761 outcomes. Only a head start of several seconds would do, and the feed's lead has two.

Whether a crowd is heavy still goes by its dearest segment. A block that is late by over half a second during a dear stretch can now cost outcomes, which count as `missed` and are not blamed on the feed.

## What a rehearsal costs beside `simulate`

Kestrel Arena took 54.4 µs for 52.7, and Raceway 16.1 for 14.1, with planning, the nodes and the verdict. In a profile of Raceway's receivers, 1.7% went to cache misses on the table of results, and 0.9% to
counting a heap whose limit a large receiver never reaches. The table is now prefetched, and the heap not counted. We did not time these two apart, since they are below the noise of a run.

## One admission

A local run is now dealt as [a cluster of one machine](admission.md), and timed as a host's machine is. It is timed once: `--fit` used to time the smaller crowd again, and could cut it twice.

A cluster's crowd that did not fit 40 receivers to a host got whichever number carried a tenth more. Where the gain was about a tenth, the same command got 40 or one.
Now such a crowd gets the number that follows from the cores, unless that carries a fifth less than fewer would. A crowd that only just fits 40 may still get either.

## Whole crowds

A burst is 20 busy processes on every core for 0.4 s, every 5.4 s. The rows at 82% are from before the last step, which we took since `simulate`'s noise could put them under three quarters.

| Scenario | `--fit` | Seconds | Phones | Of `simulate`'s | Missed | Retried | Largest backlog, ms |
|---|---|---|---|---|---|---|---|
| Kestrel Arena, five bursts | 82%, with the old trial | 25 | 446,000 | 73% | 0 | 9,129 | 682 |
| The same | 82% | 25 | 502,000 | 71% | 0 | 10,453 | 767 |
| The same, six bursts | 85% | 30 | 469,000 | 78% | 0 | 11,142 | 780 |
| Capped football | 82%, with the old trial | 40 | 610,000 | 62% | 0 | 156 | 552 |
| Raceway, forced, at e09af1e2 | | 20 | 350,000 | 79% | 1,810 | 0 | 998 |
| Raceway, now accepted | | 20 | 350,000 | 81% | 0 | 0 | 103 |
| **Kestrel Arena, with the code of 93c134fa just before it landed** | 85% | 300 | 682,000 | 79% | 0 | 0 | 46 |
| Capped football, with that code | 85% | 30 | 923,000 | 72% | 0 | 0 | 691 |

Taking turns with the last two, 491e7f72 offered 250,000, 280,000 and 280,000 of Kestrel Arena's phones. So the crowd is **2.4 to 2.7 times as large, for a goal of three.** 1,250,000 were refused: they need 42 of
these cores, of which 29 may be filled. A phone would have to take 23 µs with all cores busy, and took 34. No quiet machine with GFNI was at hand.

A burst takes three quarters of the head start, so little more could be filled. Our first bursts were stopped one process at a time by a script that they starved. They had no known length, and cost a crowd at 78% 31,087 outcomes.

## Five minutes, three times

The goal is at least 75% of `simulate`'s rate, with under one outcome in a million missed, in every run. **It is missed: one run of these six met both.**
They are of 4fcd93f4, in this order, on 32 vCPUs of an AMD EPYC (Zen 3, kernel `avx2`). We ran nothing else there, but its host had other tenants. Every verdict was `kept`, and nobody stood in.

```sh
bench/crowd-trial
bench/crowd-trial raceway.toml --segments 1500 --phones 350000
```

| Scenario | `simulate` sustains | Its µs | Phones | Of `simulate`'s | The rehearsal's µs | Missed | Retried | Largest backlog, ms |
|---|---|---|---|---|---|---|---|---|
| Kestrel Arena, `--fit` | 950,520 | 33.4 | 733,000 | 77% | 32.6 | 0 | 0 | 48 |
| Raceway | 520,752 | 12.6 | 350,000 | 67% | 13.3 | 0 | 0 | 128 |
| Kestrel Arena, `--fit` | 1,113,893 | 28.7 | 846,000 | 76% | 33.5 | **786,541** | 156 | 998 |
| Raceway | 530,837 | 11.9 | 350,000 | 66% | 13.0 | 0 | 0 | 98 |
| Kestrel Arena, `--fit` | 1,145,799 | 27.7 | 790,000 | 69% | 29.1 | 0 | 50 | 39 |
| Raceway | 574,613 | 10.8 | 350,000 | 61% | 12.8 | 0 | 0 | 117 |

**One crowd that `--fit` chose missed 3,100 outcomes in a million.** Its phones cost 17% more on air than in `simulate` just before, and took 28.3 cores on average, where the other two crowds took 23.9 and 23.0.
The vCPUs waited only 3.6 s in all for the host's, over that run and the next. So we suppose that the machine was timed in a quick spell, and then slowed by more than the margin. Its speed does move that much:
`simulate` took from 27.7 to 33.4 µs within half an hour. We did not keep the run, so we do not know when the misses came, and the cause is not proven.

Raceway missed nothing, but 350,000 phones are no longer three quarters of what `simulate` sustains. That would take 391,000 to 431,000, which we did not try.

## The machine's speed comes in spells

Three more runs of five minutes, at 4a7bba9e on the same kind of machine, counted its busy cores in every second. The crowd is fixed and Kestrel Arena's segments are alike, so that count follows a phone's cost.
Just before each, `run` timed the machine four times. The fit's own trial is worked out from the crowd that it chose.

| Four trials, µs | The fit's trial | Phones | Of `simulate`'s | The rehearsal's µs | Busy cores | Missed | Largest backlog, ms |
|---|---|---|---|---|---|---|---|
| 39.7 to 40.8 | 41.2 | 645,000 | 85% | 41.9 | 25 to 29, and about one more was stolen | 0 | 422 |
| 40.7 to 41.1 | 40.6 | 655,000 | 83% | 38.4 | 27 in the first minute, and 23 in the last | 0 | 89 |
| 35.4 to 36.3 | 32.8 | 811,000 | 77% | 30.6 | 21 to 28, in spells of 10 to 70 s | 0 | 312 |

**The trial is precise, and the machine is not steady.** Trials in a row agree within 3%, yet the third run's seconds differ by a third. The run that missed had the quickest trial that we have seen, 31.4 µs, and saturated at about 37.
The dearest whole run took 41.9, which is a third more than that trial. `--fit` had room for 18%. We had supposed that 32 busy vCPUs are each other's neighbours, and so already as slow as they get. It seems that they share their physical cores with other tenants instead.
No run missed again, so the cause of [Z2700](../bugs/Z2700-sized-in-a-quick-spell.md) is inferred, and was not reproduced.

| Option | Judgement |
|---|---|
| A longer trial, or the worst of more | Not built. It would have to last minutes, and the host's load also changes by the hour. |
| A longer backlog | Not built. A slow spell of a minute, at a tenth too much, needs 6 s. The feed's lead has 2. |
| Fill 80%, which is room for a quarter | Not run. It would cover the run that missed, but not the range that we have seen. It would still have taken under 75% of `simulate`'s rate in four of the six runs below. |
| Count twice as many of a large machine's cores as at risk: `kOfALargeOne = 0.4` | Built first. `--fit` takes 75%, but `run` accepts 89% for 92%. That refused Raceway's 350,000 phones once in three times, and forced they missed nothing. |
| **Lower only `--fit`, to 75%** | Chosen. It has room for a third. Whoever names a crowd still gets up to 92%, which needs a steady machine. |

So **75% of `simulate`'s rate and no miss do not go together on such machines**, and we chose no miss. `simulate` is timed in one spell, and the crowd must outlast all of them.
A machine with cores of its own could carry the old eighth more, but a trial cannot tell that it has them. On 32 cores there are now 42 receivers, for 48.

## After the fix

These are of 4a7bba9e with `kOfALargeOne = 0.4`, whose `--fit` and receivers are those of the chosen fix within 0.1%. The three kinds took turns, on 32 vCPUs of a Zen 3 with other tenants on its host. Every verdict was `kept`.

```sh
bench/crowd-trial
bench/crowd-trial --segments 40 --bursts 5
bench/crowd-trial football.toml --set video.capped=true
bench/crowd-trial raceway.toml --segments 300 --phones 350000   # later, on another machine of that kind
```

| Scenario | Seconds | `simulate` sustains | Phones | Of `simulate`'s | The rehearsal's µs | Missed | Retried | Largest backlog, ms |
|---|---|---|---|---|---|---|---|---|
| Kestrel Arena | 300 | 800,370 | 596,000 | 74% | 37.7 | 0 | 260 | 32 |
| | | 908,414 | 616,000 | 68% | 36.1 | 0 | 0 | 0 |
| | | 942,129 | 670,000 | 71% | 35.2 | 0 | 0 | 77 |
| The same, with eight bursts of 403 to 444 ms | 40 | 989,498 | 687,000 | 69% | 34.0 | 0 | 14,990 | 638 |
| | | 856,779 | 635,000 | 74% | 37.9 | 0 | 18,412 | 712 |
| | | 981,082 | 619,000 | 63% | 35.9 | 0 | 15,764 | 642 |
| Capped football | 300 | 1,214,386 | 663,000 | 55% | 31.5 | 0 | 0 | 238 |
| | | 1,011,395 | 681,000 | 67% | 30.6 | 0 | 0 | 200 |
| | | 1,040,954 | 648,000 | 62% | 31.9 | 0 | 0 | 118 |
| Raceway, forced | 60 | 431,023 | 350,000 | 81% | 16.3 | 0 | 0 | 296 |
| Raceway, accepted | | 398,590 | 350,000 | 88% | 16.0 | 0 | 0 | 323 |
| | | 495,684 | 350,000 | 71% | 15.1 | 0 | 0 | 201 |

No fitted crowd missed any of 1,160 million outcomes in five minutes, and **none reached 75%**. Without bursts, the busiest ten seconds on air took 24.8 of the 32 cores. So the old sizing would probably have passed these runs too: they show what the fix costs, and not that it was needed.
Under bursts we counted missed deadlines, and did not compare each outcome with `simulate`'s.

Kestrel Arena then ran three more times for five minutes with the fix as it landed, at 6dfba41c, on another machine of that kind. All were `kept`.

| `simulate` sustains | Phones | Of `simulate`'s | The rehearsal's µs | Missed | Retried | Largest backlog, ms |
|---|---|---|---|---|---|---|
| 1,025,006 | 620,000 | 60% | 32.4 | 0 | 47 | 0 |
| 1,031,508 | 682,000 | 66% | 34.2 | 0 | 79 | 43 |
| 1,005,341 | 672,000 | 67% | 32.4 | 0 | 0 | 0 |

These shares are lower, since the trial read 11% to 22% above `simulate`, where it had read 1% to 9% above. We do not know why. So over six runs **the share is 60% to 74%**.
