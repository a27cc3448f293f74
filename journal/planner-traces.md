# Traces, spots and bad draws

The code before this is in `611951c`. Times are CPU seconds of one run on a Zen 4 that was busy with
other work, and are good to about a fifth. "The survey" is the 63 scenarios with a promised trace among
the first 60 of `motley_scenario`, 40 of `peaky_scenario` and 40 of `in_step_scenario`.

## A bad draw of rows

All phones hear the same rows. The risk allowed for that by a formula that took each phone's losses as
independent at their mean, so it missed the case that matters: phones that lose the *same* packets.

Two phones fail on one dependency when a phone that heard the packets of both would. So we merge
sampled paths of two and of three phones, under one path of the shared fades, and match a clump to those
moments. That needs no list of the channels that are alike. Each row is 300 seeds of `simulate`, with 200
phones and 30 segments.

| Channel and code | Risk before | Now | Runs broken |
|---|---|---|---|
| Losses alternate, 20 packets in 40 | below 1e-9 | 0.21 | 0.16 |
| A trace of 0101..., the same | 1e-6 | 0.22 | 0.16 |
| Shared fades alone, GF(2) | 0.004 | 0.079 | 0.067 |
| Shared fades alone, XOR rows | 0.089 | 0.089 | 0.080 |

We had expected XOR rows to be the fault, but the wrong answers were all for dense rows. Under shared
fades the clumps of the fades already covered them. On a trace they now enter the moments by the
estimate below, and a code is refused if its draws alone would raise the risk. Decoding real draws cannot
serve there: identical phones give one trial for each draw, and the risk asks for 3e-6 a segment.

With three or more patterns and 24 phones the risk was still up to five times too low. A draw takes a
fifth of the phones on average, and breaks the run only where it happens to take more. A large clump now
has two sizes, which match a binomial's first three moments. Doing that for small clumps too was wrong
in 8 of 200 audits: they became lumps, and lost the memory of the phones' own chain.

## XOR rows on a trace

The rule of thumb was 2^-min(spare, 2 x dense rows heard), and we had believed that it erred high. We set
it against 1,000 real draws on each of 12,000 fixed patterns: fades and periodic losses, with K up to 500
and the planner's own rules. It does not. "Passes" is the share of the truly good patterns, which fail
under 0.1%, that get under 0.5%.

| Estimate | Too low | By over 0.02 | Passes |
|---|---|---|---|
| The rule of thumb | 323 | 259 | 53% |
| 2^-spare, and lost packets in no row, by Chernoff's bound | 104 | 74 | 65% |
| ... and blocks that are lost whole | 4 | 4 | 55% |
| **... and rows with no lost packet** | 0 | 0 | 54% |

The third row is a fact about the code that we had not seen. Every row has one packet of each block, so a
fade that takes m whole blocks of one size leaves a shortfall of at least m - 1 in *every* draw. Some
such patterns failed always where the rule said 6% or less. Counting the rounds more closely passed 62%, but was too low
for 5 of 12,000 fresh patterns under the order of `9062a30`. The last row's estimate was for none of them.
`counted_odds_test.cpp` sets it against real draws.

It is still no proof. A sound bound follows from the expected size of the kernel, but that is a sum over
subsets of each offset's lost packets, which the blocks keep from factoring. We did not build it. The
promises that bind are also sampled with real rows at their worst offset. The others no longer are.

Copies made the old rule worse still, too low for 18% of patterns, since a trace can take the same
packets twice. Counting distinct packets would have to follow each one through the sweep, so traces get
no copies. At six times its smallest budget `measured-venue` then takes 3 to 13% longer to simulate.

## Spots

A whole `plan` of 300 spots made 217 certificates of all spots. 0.3.0's 5 s were on many cores: on one it
takes 82 s.

Offsets had been taken 64 at a time from all round the loop, with stretches of fractions that were split
until they decided. One bad offset made its whole word refine. Now one pass over the slots gives the fewest
packets that any fraction leaves, in bytes side by side, and only doubtful packets are followed. That is
exact, so a test can compare it with trying every offset, and it also gives the mean and the ranking.

| Step | 300 spots | With `protect = "group"` |
|---|---|---|
| Before | 23 | |
| The sweep | 18 | |
| An offer takes one search, not two and a choice of codes | 8 to 10 | |
| Spots are screened by the sweep, not by a sample | 8 | 56 |
| The mean is swept too | 7 | 10 |
| The same with the spread of 950 ms | 8 | 12.5 |

3,000 spots take 105 s, for a budget of 1,056 slots against 717. Four fifths of that is the sweep, and
over a quarter of the sweep is sorting the same slots again for each spot. Calibrating the promises that bind by the sweep
too saved nothing, and gave 870 slots for 867.

The first version added up all periods of a trace that loops with a seam. Every test passed, and the
survey showed budgets up to 75% higher. Each pass counts by itself.

## Varying sizes on rough channels

The audit's `Motley/4` took 800 s, of which 513 were the offers of one refusal. Slots there fall in step
with a trace at some budgets, so a plan that the tables pass can fail 13 times too often. Of 1,671
certificates 1,225 failed, 1,119 of them by over a quarter, and each took its whole sample. Half were thorough,
at four times the cost.

| Change | The survey's 21 varying scenarios, s | Their budgets |
|---|---|---|
| Before | 218 | 1 |
| Samples grow, and stop once all pass or one plainly fails | 65 | 0.999, one up 7% |
| ... and no further attempt where the tables are 30% short | 57 | 1.002, two up 7% |
| **... and instead a miss lowers an aim by at most 15%** | 63 | 0.995, none up |

Where losses alternate, some 30 phones stand for one group and fail alike. Screening had added them all
to the tables, four at a time. It now stops at a few for each group, which took one scenario from 102 s
to 23. This and the changes before it left two budgets of the survey 0.6 and 0.8% higher. We first blamed shed segments, which count for
all of a group alike, but leaving them out changed nothing.

Checking an offer by the smallest budget's own certificate alone lost offers: at a budget in step with
the trace the planner succeeds with another spread. So that certificate only ends the check early.

`Motley/4` now takes 220 s.

## Size

These files grew from 1,830 lines to 1,980. The sweep is as long as the stretches were, and the estimate
and the moments are new. We found no idea to drop that does not keep a claim true or save slots: see
[the worst phone](worst-phone.md).
