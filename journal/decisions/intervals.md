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
each. In brackets is its mean width over 3.92 true deviations. These figures are from before the
changes under [Rare misses](#rare-misses).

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

## Rare misses

An audit then found scenarios with no shared fades in which the interval held the truth in only 30% to
82% of seeds. Clustering was not at fault. As with rare shared fades, most runs meet none of the thing
that causes most misses, so no scatter shows it. But only shared fades and very small groups had an
allowance for that. Three more causes needed one, and the upper limit had a fault of its own.

**Coefficients.** All phones hear the same rows. The planner's `bad_draw` gives the chance that one
draw fails two given phones, which is about the variance of a segment's share.

**Traces.** The old measure of a trace's fades was its longest run of lost packets, which is blind to
two minutes at 45% loss. Now the stored plan is replayed once round each spot's loop, with a count of
packets in place of a decoder. A sliding window as long as the run gives a phone's misses from every
start, and so their variance.

Both are averaged over four of the run's plans, and the lower limit allows for at least that variance.
The planner's predicted share plays no part, so the interval is still a check on it.

**Own fades.** The allowance for an unseen fade now holds for groups of any size. Giving traces the
same allowance, from their longest outage, also covered the truth, but the outage case below was 2.22
times as wide as needed, against 1.25 with the replay alone (200 and 120 seeds).

**The upper limit.** After one bad draw, Wilson's limit rules out a mean of under 0.18 such draws a
run, where Poisson's says 0.05. With only the lower limit mended, it was too low in 6.0% of 200 seeds
for the first case below. It now counts half a miss less where the effective misses are three or
fewer, and that fades out by six.

300 other seeds of `simulate`, with layers of 10 and 20 packets. Cells are as in the first table.

| Case, phones × segments | Before | After |
|---|---|---|
| Plain GF(2), 0.1% loss, 100 × 110 | 64 / 4 (0.92) | 0 / 0 (1.31) |
| Density 0.3, 5% loss, 200 × 30 | 15 / 4 (1.03) | 0 / 4 (1.11) |
| Plain GF(256) with no loss or repair, 300 × 30 | 81 / 3 (0.55) | 0 / 3 (0.95) |
| A trace of 100 minutes with a 20 s outage, 30 × 60 | 43 / 4 (0.81) | 0 / 1 (1.09) |
| The same length with 2 minutes at 45% loss, 20 × 60 | 59 / 6 (0.86) | 0 / 1 (1.13) |
| Own fades of 8 s, 0.4% loss, 60 × 30 | 35 / 5 (0.90) | 0 / 2 (1.79) |
| Loss from 10% to 25% in 20 ms fades, 2,000 × 30 | 1 / 0 (1.17) | 1 / 0 (1.25) |

Over 2,000 seeds, no case of the first table errs on one side in over 4.3% of them, and none is wider
than before by more than 0.04. The limits of `examples/kestrel-arena.toml` moved by about 0.002
points at most.

What is left:

- The replay leaves out events and shared fades. [N31](../bugs/N31-interval-and-seats.md) added an allowance for the first. A bad
  stretch that costs nothing without the second gets none of its own. It stops at 131,072 segments a group.
- A trace that repeats exactly once a segment fails a phone always or never, by its phase, and one
  replay has one phase. Such a case with 30 phones had 5 / 3 over 120 seeds, before and after the
  change to the lower limit.
- `bad_draw` rests on a bound for sparse rows. With a code so thin that half of the outcomes fail,
  the width was 1.56.
