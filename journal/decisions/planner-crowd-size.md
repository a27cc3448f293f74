# Why the cost of decoding jumped with the size of the crowd

## The problem

A sizing table needs one cost for a phone. Kestrel Arena's plan had 135 multiply-adds at 1,000,000
phones and 652 at 850,000, and 108 to 858 over 600 random sizes. Neither `--seed` nor `--segments`
moved the plan of its 40,000 phones, and at such sizes the risk is nil.

## Causes

We logged every attempt of the search for codes.

1. **The size was a seed.** Each group's sample of the crowd was drawn from the number of its first
   phone, which `--phones` scales.
2. **The search had a cliff.** The sample decides how many packets the base layer gets, and with how
   many copies. Some choices left the concourse's bound just above its allowance, as little as 1.001
   times. One refuted certificate then sent the search to its last resort, which moves no packets
   and keeps that promise's layers dense. Layer 1 lost its copies, and layer 2 often its second.
   This struck 10 of 60 segments of varying size too, so fixing only the seed would have hidden it.

## The cliff

Times in µs are the cost model's, for the mean phone. Kestrel Arena at 81 sizes, each still with its
own sample, and 150 segments that vary by 20%. `planner-crowd-size-trials.patch` has the variants.

| After a refutation | Sizes: mean µs | Worst | Segments: mean µs | Worst |
|---|---|---|---|---|
| The last resort, as before | 14.3 | 19.6 | 16.1 | 30.0 |
| Once more, that promise within 0.92 of its aim | 13.4 | 19.3 | 15.6 | 30.0 |
| The same, within 0.90 | 12.8 | 15.6 | 15.4 | 26.7 |
| **The same, within 0.88** | 12.8 | 15.6 | 15.4 | 26.7 |
| Also each attempt forced below the last one's cost | 12.8 | 15.6 | 15.3 | 24.8 |

The last variant examines more proposals for little gain, so we left it out. To pay for the repeat,
the search now remembers the packets that it has examined, and the dense plan's bitrate.

Of the 600 sizes, those above 400 multiply-adds fell from 113 to 4. But the worst still took 18.1 µs
against a median of 12.6, so the seed had to go as well.

## The seed

Any seed that ignores the size gives one plan for all large crowds. Which plan is luck:

| Seed of a group's sample | Kestrel Arena: multiply-adds | same-average | Of 240 varying segments, over 0.25% |
|---|---|---|---|
| Its first phone, at the examples' own sizes | 272 | 2,904 | 0 |
| Its index | 115 | 4,081 | 6 |
| Its index, counted down from 2^32 | 195 | 4,081 | 0 |
| **Its first phone in a crowd of a million, to the nearest thousand** | 137 | 3,054 | 3 |

We chose the last because it keeps the sample, and so the plan, with which a million phones were
measured. It is no better a sample than the others. All 600 sizes now get that plan.

## What that uncovered

- **The judge was lenient.** The last column counts segments that gave up more than 0.25% of the
  bitrate, on a much larger sample. One sample judges many proposals and the first to pass is
  taken, so 2.5 standard errors were too few. With 3, one segment in 510 is over, at 0.26%. The old
  search had 6 in 510 at a million phones, and none at 40,000. A judging sample three times as large
  had none, but added 12 ms to the mean segment, whose slowest already miss the goal of 100 ms.
- **A second cliff.** With the stricter judge, 3 of 60 segments of bad-day failed every attempt and
  stayed dense, at 28 to 30 µs against 5.4. Kestrel Arena at a budget of 2,075 did so after its last
  resort was refuted. Two humbler attempts now follow. The worst of those 60 takes 9.0 µs.

## Result

`simulate examples/kestrel-arena.toml --phones N --segments 10 --seed 11 --threads 12`, one run
each on a busy Xeon. CPU µs for each outcome include the first plan, which shows at 40,000.

| Phones | µs before | After | kbit/s before | After | Lowest group's share before | After |
|---|---|---|---|---|---|---|
| 40,000 | 18.3 | 15.3 | 3,984.2 | 3,982.1 | 99.76% | 99.72% |
| 320,000 | 20.9 | 13.7 | 3,986.5 | 3,982.0 | 99.67% | 99.71% |
| 613,579 | 20.7 | 13.6 | 3,985.3 | 3,981.8 | 99.66% | 99.69% |
| 850,000 | 17.5 | 13.6 | 3,985.6 | 3,981.9 | 99.67% | 99.70% |

Over 500 varying segments the model's mean fell from 16.5 to 14.7 µs. The slowest of 99 to plan, for
five seeds, took 88 to 112 ms before and 85 to 102 ms after. For same-average it rose from 75 to
97 ms. On 180 random scenarios no smallest budget changed, and the multiply-adds fell by 1% in the
geometric mean: five by over a third, while four rose by over a half.

## What is left

- The search is still noisy in everything but the size. Neighbouring budgets can differ by a quarter
  in time, and 2,075 is now 34 µs where it was 27.
- Where one group wants every layer and its promise has no room, the codes stay dense. Some varying
  segments of long-fades take 120 µs against a median of 50, as they did before.
