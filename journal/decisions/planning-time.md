# Planning time under true fading

## The problem

`plan` took 8.5 s of CPU for the stadium, and up to 47 s for scenarios of a few lines. We profiled 15 that fade, most of them written for this and
not tuned to. Four fifths of the time drew paths of the fading process, in a loop that is near the cost of its products. So there had to be fewer.

| Share of the time, in % | Tables | Certificates | Headrooms | Samples that correct the tables |
|---|---|---|---|---|
| The stadium | 39 | 15 | 14 | 7 |
| With `drift_db = 2` | 59 | 8 | 11 | 6 |
| With sizes that vary by 0.3 | 38 | 34 | 6 | 5 |
| At `plan_for = 0.9999` | 15 | 68 | 7 | 2 |
| Three groups of seats | 38 | 19 | 17 | 11 |

## What we chose

- **A path has only the slots that are asked about.** A promise of the base layer drew the whole block, once for each mode. Slots of
  different modes then need dithers of their own, since each mode counts its rows from 0.
- **Rows are kept by name,** up to 96 MB in a process. A name has all that the rows depend on, so no answer hangs on what is kept, or on the threads.
- **Tables read a grid of times.** Every budget, spread and order has other slots, so no table could share a path. A slot now takes the fate of
  the nearest of 2^n times. That only steers: no certificate or prediction sees a grid.
- **A run's covers meet the same paths, and each look begins with those of the last.** The bound is a union over looks and attempts, which needs no
  independence among them. What it needs is that no plan was fitted to its own sample. So attempts still have fresh keys.
- **A cap under fading is found to 1.4%,** for 0.5%. Finer steps tried the sample's luck, at the full budget, and took up to half of the time.
- **A rare failure gets a larger correcting sample.** At 0.9999 it had seen 8 failures.
- **The video headroom plans the run's strata,** and not each of its segments at each factor. That is for every kind of channel.

| Not built | Why |
|---|---|
| Pick the bad paths by a rough one of three points in a Doppler period | The margin for unseen failures grows with the largest weight, which on paper leaves a gain of 3 at most. The paths would also need gathers. |
| Certificates from kept paths of earlier attempts | The search would fit its plans to them. |
| The field in 16-bit integers | It would change every phone's losses, and needs a kernel for each CPU. It is the next step: a branch would take 5 operations for 20. |
| A memory of whole certificates | Rival bearers repeat the search for the smallest budget, which is a fifth of the time at 0.9999, where the rows do not fit. Channels have no name yet. |
| `min_budget_kbps` from the tables alone | We built it. It saved up to a fifth of the time, and was up to 1.7% too low. |

## What each step gains

These are CPU seconds of single runs of `plan --json`, on an AMD EPYC whose other cores were busy. They are good to about a fifth.
The steps within a column were not timed apart.

| Scenario | Before | Asked slots, grids and covers | All rows kept, the cap, strata | Looks, and the rare sample | Smallest budget |
|---|---|---|---|---|---|
| The stadium | 8.5 | 6.7 | 4.7 | 4.5, 5.5 | 180 |
| At `plan_for = 0.9999` | 19.5 | 43 | 29 | 23, 29 | 321, now 297 |
| At 10 Hz | 18 | 14 | 11 | 7.3, 9.8 | 144 |
| With `drift_db = 2` | 17 | 11 | | 9.3 | 240 |
| With sizes that vary by 0.3 | 17 | 13 | | 9.9 | 228 |
| In 3 MHz | 13 | 6.7 | | 5.7 | 228 |
| Refused in 120 slots, with offers | 46 | 29 | | 27 | 180 |
| Two antennas under TDL-B100 | 4.1 | 2.2 | 1.7 | 1.9 | 96 |
| The same at 0.9999 | 13 | 4.1 | | 3.7 | 108 |
| The same at 100 Hz | 20 | 12 | | 8.9 | 94 |
| Three groups of seats on NR, two with any profile | 47 | 29 | 25 | 26 | 172 |
| Two groups, varying sizes, and bursts on fading at 30 Hz | 30 | 19 | 15 | 16, 16 | 436, now 437 |
| `wifi.toml` | 6.1 | 6.1 | 6.0 | 3.9, 4.2 | 286 |
| `nr-mbs.toml` | 5.4 | 2.6 | | 2.3 | 87 |
| `5g-broadcast.toml` | 6.5 | 3.6 | | 3.4 | 200 |
| `full-match.toml` | 11 | | 8.0 | 8.9 | 1,159 |
| `three-cameras.toml` | 19 | | 15 | 17 | 1,370 |

The stadium at 0.9999 got slower. Its first search had ended 7% too high, with 5% less bitrate, and so took few certificates near their limit.
Without the margin, the stadium now needs one packet more, 171 slots for 168, and Wi-Fi 280 for 278. The peak memory under fading rose from about 70 MB to 170.

We first kept rows only where a caller asked for it. Keeping all of one phone's was less code, and also caught repeated certificates.
Budgets moved by a packet either way from one step to the next, as any change to a sample's keys makes them.

| CPU seconds, single runs | 491e7f72 | Now |
|---|---|---|
| `kestrel-arena.toml` | 2.1 | 2.0 |
| `tight-cell.toml` | 1.2 | 1.1 |
| `long-fades.toml` | 0.6 | 0.6 |
| `full-match.toml` | 10.6 | 7.8 |
| `lte-stadium.toml`, which then had the chain | 2.4 | 5.4 |

A sweep of the stadium with two antennas over three Dopplers and two margins fell from 37 s to 19. One of Kestrel Arena over six budgets stayed at 5.

## The planner's size

It was to end below 17,669 lines, and did not. It had 17,785 with what had moved elsewhere. Writing repeated steps once took 119 off, with the same
output on six scenarios. The steps above added about 185, and the early start and the dealt rows the rest, which makes 18,234. A search for repeated text found
nothing in the planner. What is left to cut is ideas, and each that we weighed has a bug or a measured gain behind it: the fitted overlaps, the
odds of sparse rows, the ladders of second tries, and advice by fixed packets.

## What is left

- Two thirds of the time still draw paths. A plan is some twenty searches: spans, bearers, the margin, single modes, named profiles and the cap.
- A refusal tries three rival bearers in full, also in modes that are hardly heard and so need thousands of slots.
- Where no budget is enough, the tables climb to the limit of 200,000 slots. Under a `step_ms` of 500 that takes up to 8.5 s and 870 MB. We could not
  find the scenario that once took two minutes, among eleven of that kind.
