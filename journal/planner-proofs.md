# Proofs for a few samples

## The problem

At 611951c, testers found seven false figures with one cause: a few offsets, phases or decodes stood for
all, and the result was called a `bound`. They are N1, N7, N8, N9, U1, U2 and U3 in [bugs/](bugs). The audit had
missed them. It had no trace with one stray loss, no peaks in step with outages, and too few outcomes to tell
99.6% from 99.4%.

## XOR rows

| Option | Verdict |
|---|---|
| Decode every path that peeling leaves in doubt | The tester's trial. True, and too slow to finish two of its four plans. |
| Keep 24 decodes, and let the margin take the largest weight of one | Not built. That weight is in the hundreds, so nothing would pass. |
| Paths that do not lean, each of weight 1 | Not built. The margin for unseen failures falls eightfold, but the error of the layers' overlap rises to about 9% of the limit. |
| **Count what peeling leaves, and decode the rest so that none counts for over eight paths** | Chosen. |

The counts are the unknowns in no row heard, and those beyond the rows in play. They come from work that was set aside
at a9fce7b, where they found 57% to 91% of the rows' harm.

With 512 batches the margin is over a tenth of the limit. With 2,000 it is about 6%, and `plan` took no longer,
since fewer certificates were tried in vain.

Where sizes vary, several segments had shared one batch of paths. An unseen failure then counts for all of them,
and the margin cost full-match 0.77% of its bitrate. With paths of its own for each it is 0.2%. That showed
[J40](bugs/J40-codes-cost-too-much-bitrate.md).

One draw of rows serves a whole batch. A rare bad draw is so covered by the scatter of 64 batches or more,
and not by a term of its own.

## Phases

| Option | Verdict |
|---|---|
| Rank every phase, and certify the worst with a tenth to spare | The tester's trial, at 1,527 slots for N7. Its time grows with the cube of the slots, and a ranking by the sum of the layers' failures is no proof. |
| Sweep all phases on each sampled path of the chain | Not built. It would be tight, but needs a sampler of its own. |
| **72 stretches, with the slots that move counted as lost** | Chosen, at 1,560 slots. |

[The worst phone](worst-phone.md) had turned stretches down as needing hundreds of certificates. That holds only if they
must be tight. At 72 they cost up to 1.4% of the slots, and the ranking goes. A smooth chain needs 960 slots for
950.

Where sizes vary each stretch is a sample of its own, and six of 18 random scenarios, all of steps that nearly alternate, took
over 100 s of wall time. A small sample now decides the stretches that it can. They take 6 to 89 s of CPU, for 38 to 225 s at 611951c.
Their budgets moved by -4% to +19%.

Where `segment_ms` is no whole number of steps, the phase moves from segment to segment, and sizes can keep in step with it. That
was [J42](bugs/J42-sizes-in-step-with-phase.md).

## Offsets

The sweep is that of a9fce7b, without its estimate for XOR rows. We added other losses beside the trace, and sizes that vary.

We first let the worst offset count always. On a random trace of 400 frames and a run of 30, the bitrate then fell
with a larger budget, as it had the first time that this was tried, and a test caught it. The mean now counts only
where the worst is within chance and worth less than one segment of the run. Chance is judged by the trace's own mean, or by half of
the limit if that is more.

Beside shared fades the proof is loose, since it lets the fades and the trace never lose the same packet. We had guessed that
at 5% to 10% of the slots. These are measured-venue's smallest budgets under fades of 100 ms:

| Fades | Segments | At 611951c | The proof alone | Sampled where the mean counts |
|---|---|---|---|---|
| 5% | 30 | 282 | | 284 |
| 40% | 30 | 677 | About 2,400 | 683 |
| 5% | 600, which go through the trace | 292 | 382 | 382 |
| 40% | 600 | 693 | | No answer in 107 s of CPU |

The last two rows were a bug of this fix, which a sample for each offset has cured:
[J41](bugs/J41-trace-under-shared-fades.md).

A proof for every segment and spot is dear. 300 spots and 600 different segments took 466 s of CPU, for 33 s before. A
first look that dismisses mild stretches, and placing each segment once, brought that to 108 s.

A search of varying sizes on a rough channel now gives up a budget after one miss by over 2.5 times. In the audit's `Motley/4`
we saw no later attempt make up for such a miss.

## Checks

The audit has three new kinds of scenario. Before these fixes, four of six `NearStep` failed it, three of twelve `FewBadPhases`, and
two of six `WithXorRows`. It also checks each segment with `protect = "group"` again, and some matches without `shed_peaks`.

We also simulated 65 random scenarios at their `min_budget`, on traces with seams, strays and frames of no whole number of packets, or on
steps. No worst phone missed more than its bound and chance allow.

## Cost

CPU seconds of one run each, on a busy Zen 4. They are good to about a fifth, and include the other planner fixes of
0.5.0. Sizes that vary have `shed_peaks = true`.

| Scenario | `min_budget` at 611951c | Now | `plan`, s | Now |
|---|---|---|---|---|
| kestrel-arena | 1,022 | 1,022 | 4.6 | 6.2 |
| tight-cell | 725 | 725 | 1.8 | 4.1 |
| same-average | 800 | 800 | 0.9 | 1.3 |
| long-fades | 1,177 | 1,177 | 2.0 | 1.7 |
| lte-modes | 568 | 568 | 3.5 | 7.8 |
| half-time | 1,022 | 1,022 | 2.7 | 7.4 |
| bad-day | 423 | 423 | 1.4 | 1.7 |
| measured-venue | 260 | 260 | 3.0 | 3.0 |
| full-match | 1,199 | 1,198 | 9.7 | 26 |
| full-match, `protect = "group"` | 1,029 | 1,029 | 12 | 35 |
| Football | 1,386 | 1,389 | 8.4 | 22 |
| Eight modes, 5,400 segments, `variation = 0.2` | 437 | 437 | 29 | 44 |
| 300 spots | 867 | 870 | 25 | 9.5 |
| 600 packets on steps of 10 ms | 950 | 960 | 3.1 | 1.8 |
| The same, 300 segments, `variation = 0.2` | 987 | 998 | 11 | 25 |

A tower's work for a segment is unchanged, since it takes no certificate. The library's encoder does take one for sizes that
were not foreseen. With XOR rows that rose from 300 ms to 1.5 s of CPU, so those are now sent in their plain code. The audit's slowest case takes about 400 s, for 790.
