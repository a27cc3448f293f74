# Fewer evaluators, and cheaper XOR rows

## The problem

At 611951c, `plan` took 6.6 s for `full-match.toml` and 3.2 s for Kestrel Arena on one core of a Zen 4
that was busy with other work. Decoding sampled paths with XOR rows was 39% and 49% of that. And a
phone's failure was found in several ways that looked like copies of each other.

## Most XOR failures can be counted

Each batch of 512 paths was peeled side by side, and 24 paths were then decoded, drawn by their spare
packets. We logged 859,000 of those decodes with what peeling had left. Two counts give a least
shortfall: the unknowns in no row heard, and the unknowns beyond the rows still in play. Both can be
taken for all paths at once.

| | full-match | Kestrel Arena | Tight cell |
|---|---|---|---|
| Share of the rows' harm where a count exceeds the dense rows heard | 66% | 91% | 57% |
| Share of the decodes that met such a path | 2% | 10% | 1% |

So that part is now counted, and decodes only find the rest. With `a` and `b` the dense rows that the
rows in play and the uncovered unknowns leave over, plus one, this is the variance that drawing adds,
over that of the paths themselves:

| Decodes | Drawn by weight times | full-match | Kestrel Arena | Tight cell |
|---|---|---|---|---|
| 24, with nothing counted | 1 / (1 + spare) | 1.44 | 1.82 | 0.56 |
| 4 | 1 / min(a, b)^2 | 2.65 | 0.34 | 3.24 |
| 8 | 1 / min(a, b)^2 | 0.69 | 0.12 | 1.58 |
| 8 | 1 / min(a, b)^4 | 0.96 | 0.84 | 1.25 |
| 8 | **1 / (a^2 b)** | 0.48 | 0.12 | 0.67 |

We took the last with 6 decodes, and three sweeps of peeling in place of six. We had hoped for one or two
decodes. With one, the variance rose to 9 and 20 in the match and the tight cell, more certificates
failed, and the match took longer. Drawing the rows and peeling are now most of the cost.

## One batch in six was wrong for steady runs

We had guessed that reports could look at XOR rows even more rarely. They needed the opposite. Exact
rates take nearly all other noise out of a steady run's sample, and a headroom has so few batches that
often none was looked at.

| long-fades, XOR rows judged in | Mean failure | Headroom in loss | In `burst_ms` |
|---|---|---|---|
| One batch in six, the old headroom | | 0.301 | 152 |
| One in six, by the predictor | 0.00344 | 0.278 | 140 |
| One in two | 0.00360 | 0.279 | 141 |
| **Every batch** | 0.00398 | 0.272 | 136 |
| Every one of 20 times the batches | 0.00397 | 0.270 | 135 |

The certificate had the same fault. One decoded failure could move its estimate by 6%, yet a sample with
none passed with a margin of 0.4%, since the allowance for unseen failures knew nothing of the weight of
a decode. It now takes every batch, and allows for that weight. Where sizes vary, the paths' own noise is
the larger part, and one in six stays.

## What was removed

| Idea | It had bought | Now |
|---|---|---|
| A pilot sample for the overlaps, and four classes around one sample | An estimate with no bias at all | One class. The overlaps come from the sample itself, a ratio estimate whose bias falls with the paths and not their root. No example's smallest budget moved |
| A headroom's own evaluator, which first tried exact bounds | Nothing for XOR rows, which have none. About the same time | The predictor. With dense rows, eight headrooms moved by 0.8% at most |
| Hearing a header in any of several modes, for an empty base | A sampled mean in place of a bound | The likeliest mode, as the certificate has it, marked `bound` |
| An elimination of its own for sparse matrices | Nothing | The decoder's |
| Each placed layer's lists of dense and other slots | Nothing but for XOR rows, and 7% of a match's time | Those rows' solver lists them |

To check the new estimate we took 3,000 samples of 32 batches on each of five small blocks, three with XOR
rows, against one of 60,000 batches. Their means were within 0.02% of it, and the errors that they claimed
within 1% of their real scatter. None of the 15,000 bounds was false.

## What we tried to remove, and kept

**The steady run's predictor.** The sampler that serves varying sizes would serve all, for about 200
lines fewer. But means would never be `exact`, and rare failures would vanish, and the risk with them:

| Mean failure, dense rows | Exact rates and leaning paths | Plain paths |
|---|---|---|
| Tight cell, second group | 1.01e-4 | 1.26e-4 |
| Kestrel Arena at `plan_for = 0.99999`, last group | 6.48e-5, exact | 8.86e-5 |
| long-fades at `plan_for = 0.99999` | 7.7e-6 | No failure seen |

**Trying sparse matrices.** Of the 97 comparisons with real decoders, 30 fail on the union bound alone.
20 fail on 1 - exp(-bound), the Poisson guess, by up to 11 points.

**The certificate's own key.** A steady promise's paths follow from its layers alone. With the run's key
in its place, a new code for the top layer would draw every lower promise's luck again. We did not try it.

## A lottery that showed

Giving the calibration other paths, and nothing else, moved football from 1,386 slots to 1,387 and cost
the tight cell 0.7% of its bitrate in its own frame. Calibrating a steady run on exact rates takes a
tenth of the paths ([patch](planner-evaluators-calibrate.patch)). It did not help: same-average got a
profile that fails 0.00501 at 800 slots, and so 801. Single slots are the luck of the profile's fit.
