# An interval that survives long and shared fades

## The first interval

Phones of one segment share coefficients and faults, so a binomial interval over outcomes claims too
much. A t interval over the segments' shares has the opposite fault for the best groups: with no miss
it is 100% to 100%. 0.2.0 used Wilson's interval on the effective number of outcomes, with segments as
clusters. It has neither fault, as long as segments are independent. They were, because every chain
started afresh with each. Runs of that release still get exactly that interval.

## The trial

`tests/results/tally/correlation_test.cpp` plays the real channel and tally under many seeds, with a
count of slots heard in place of a decoder. The truth is the mean share over the seeds. Each cell is
the percentage of 2,000 seeds whose interval lay wholly above / below the truth, which should be 2.5
each. In brackets is its mean width over 3.92 true deviations.

| Channel, phones × segments | Segments as clusters | Phones too | And batches | And clumps (chosen) |
|---|---|---|---|---|
| Independent, 50 × 30 | 1 / 2 (1.13) | 1 / 2 (1.17) | 1 / 2 (1.17) | 1 / 2 (1.17) |
| Loss from 10% to 40%, 50 × 60 | 34 / 31 (0.24) | 2 / 3 (1.03) | 2 / 3 (1.03) | 2 / 3 (1.03) |
| Own fades of 5 s, 100 × 30 | 24 / 22 (0.39) | 3 / 2 (1.05) | 3 / 2 (1.05) | 3 / 2 (1.05) |
| The same, 4 × 60 | 28 / 21 (0.33) | 14 / 2 (1.39) | 12 / 2 (1.29) | 0 / 1 (1.73) |
| Own fades of 3 s, 1 × 600 | 21 / 20 (0.42) | 21 / 20 (0.42) | 4 / 4 (0.92) | 1 / 2 (1.17) |
| Shared, 600 ms, with a spread, 10 × 300 | 7 / 9 (0.71) | 7 / 9 (0.71) | 3 / 4 (0.98) | 1 / 3 (1.19) |
| Shared, 400 ms and rare, 50 × 30 | 71 / 8 (0.55) | 71 / 8 (0.55) | 70 / 6 (0.62) | 0 / 5 (1.58) |
| Shared, 5 s, 5 × 1,000 | 28 / 24 (0.31) | 28 / 24 (0.31) | 5 / 4 (0.91) | 1 / 3 (1.23) |
| The same, 20 × 60 | 53 / 19 (0.23) | 53 / 19 (0.23) | 53 / 7 (0.50) | 0 / 2 (1.48) |
| Shared, 10 ms, 200 × 30 | 7 / 2 (0.98) | 7 / 2 (0.98) | 7 / 2 (0.98) | 4 / 2 (1.09) |

The second row has no fades at all. A seed also deals the seats, and the first interval had never
allowed for that.

## What each step does

**Phones as clusters too.** Each phone's misses are counted anyway, and their scatter holds all
correlation within a phone, of any length, with no model. The two variances are added, less the
binomial one that both hold.

**Batches of segments.** Only shared fades tie different phones' segments together. A batch is 10 mean
fades plus 4 spreads, but a run has at least 4 batches. The third column had 5 fades and 8 batches. With
those, the upper limit was too low in 6.9% of seeds for 5 s fades in a minute; with at least 5 batches
in 3.4%, and with 10 fades and 4 batches in 1.5%. Under 30 phones, own fades size the batches too.

**Clumps.** No estimate from the data can help a run that met no fade, and 70% of the rare case's runs
did not. So the lower limit supposes that further misses come in clumps, each the whole group for
twice the mean fade.

That was too little for brief fades. One of 50 ms takes little air time, but tips many phones that
were near the edge. A case that was added after the tuning, with such fades and a spread, had the
lower limit too high in 6.1% of seeds. Two cures were tried:

| Clump | That case | Mild shared fades beside own ones |
|---|---|---|
| Up to four times the air time, at most a segment | 3.0% | 2.97 times as wide as needed |
| The same, at most 0.3 segments | 4.3% | 1.50 |
| At least twice the clumps that the run has shown (chosen) | 4.3% | 1.25 |
| At least three times | 3.2% | 1.29, but about 1.4 for most shared fades |

The chosen one widens the well-behaved shared cases from about 1.0 to 1.2. We took that over a lower
limit that flatters.

**Events.** Variance is summed over the periods between events' starts and ends, since the step
between them is the same under every seed.

## A check that was not tuned to

400 seeds of `simulate`, with real decoders, 120 segments and a spread of 500 ms:

| Group | Above / below, % | Width |
|---|---|---|
| 150 phones, own fades of 1.5 s, and an event | 2.8 / 2.3 | 1.02 |
| 150 phones, shared fades of 250 ms | 2.3 / 2.3 | 1.36 |
| 12 phones, a chain of steps with fades of 2 s | 0.8 / 0.8 | 1.51 |
| 80 phones, shared fades of 2 s | 0 / 3.3 | 1.26 |

So it errs on the wide side where a run holds few fades or few phones.
