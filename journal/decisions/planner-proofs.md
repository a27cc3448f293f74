# Proofs for a few samples

## The problem

At 611951c, testers found seven false figures with one cause: a few offsets, phases or decodes stood for
all, and the result was called a `bound`. They are N1, N7, N8, N9, U1, U2 and U3 in [bugs/](../bugs). The audit had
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
[J40](../bugs/J40-codes-cost-too-much-bitrate.md).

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
was [J42](../bugs/J42-sizes-in-step-with-phase.md).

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
[J41](../bugs/J41-trace-under-shared-fades.md).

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

## The rules in detail, as of 0.6.0

### The odds of a plan

**One layer** of K source packets decodes when the packets heard have rank K. For every channel but
a trace, a recursion over the chains' states and the rank gives that chance exactly, shared fades
and modes included. A dense repair packet raises the rank with probability 1 - q^-d when it is d
short, over GF(q). Layers of thousands of packets under long fades are sampled instead.

**Several layers** fail together under fades, so adding up their rates asks for far too much. The
planner starts from the exact rates, and samples only how they overlap.
The paths lean towards heavy loss and are weighted back.

**[The shuffled code](../../docs/internals/coding.md)** fails a little more often than dense rows, by a law in the packets
heard that holds on any channel. So the planner only counts, and never runs a decoder. The law is a bound, and
predictions that use it err on the safe side, by about one packet heard in 2,000.

A run is planned for dense rows first. Then all its layers get the shuffled code, or else that code's sturdy grade.
Where even that costs too much, the smallest layers stay dense. Unless the run sheds peaks, a layer whose promises have room then goes back to the usual grade.

| A layer stays dense | Where |
|---|---|
| If it has no room for XOR rows | Under 16 source packets, or with next to no repair packets. |
| If the run would lose its certificate | At `min_budget`, where that has under a tenth of a slot to spare, and on traces within a few slots of it. Where sizes vary, only the segments that have no slot to spare are affected. |
| If it would cost over 0.25% of the bitrate | Near zero loss, where each spare packet is dear. |
| If `risk` would pass 1e-4, or above that would rise by a quarter or by 0.02 | Where many phones lose the same packets and have few to spare, since one bad draw of rows then fails them together. |
| If you name a `scheme`, `field` or `density`, or the run does not keep its promises | |

**A certificate** is a confidence bound on phones and paths that neither the search nor an earlier
attempt has seen. Its 99.9% holds over all of a search's attempts and looks together. A run keeps a
promise only once it has one. It plans every segment, counts a shed target as a
failure, and lets each other segment meet fresh paths, the tight ones more of them. The tables that
segments are planned from only steer.

**The worst phone** is the one with the highest loss, where that can be proved. But a phone keeps
more than its loss for the whole run, so these are held fixed too, and the worst is certified:

| It keeps | What is certified |
|---|---|
| Its spot | Every spot. |
| The phase of `step_ms` | Every phase. Phases are taken in up to 72 stretches, and a slot that changes its step within one counts as lost. That costs up to one slot in 72. |
| Which phases meet which sizes, if a segment is no whole number of steps | Every start, through the run's own sizes. |
| Its start in a trace | Each phone starts at its own point, and the plan holds for the worst start, through the run's own sizes. A run shorter than the trace meets only a part of it. Bad luck in which part then counts in `risk`. A start that is worse than luck explains, as on a periodic trace, is still certified. |
| Its loss, where bursts are so short that the chain alternates | Every loss, by [a bound between those of a grid](../bugs/KA7-losses-between-certified-points.md). |

The proof counts the packets that each offset leaves each layer, on a trace of any length. Independent
losses beside the trace are followed exactly. Shared fades are taken to strike only packets that the trace has
spared, which errs far on the safe side. So beside them a sample takes the proof's place: of the mean where that counts, and
else of every offset, with a margin of about a fifth of the failures allowed.

So no budget is enough where one bad step of `step_ms` can hold a whole block. And a run that loops a
trace of under 200 segments needs a plan that fails nowhere in it, at the default `plan_for`.

**Corruption.** A phone uses exactly K packets of a layer, and one corrupted packet fails its
checksum. So `corrupt` multiplies success by (1 - corrupt)^K, and can put a promise out of any
budget's reach.

**Your own `density`** has no exact formula. The planner takes the union bound of Khan and
Chatzigeorgiou over minimal dependent sets of columns only. Where that is above 3%, predictions
eliminate random matrices in its place. Promises always rest on the bound.

### Limits

- The search is local, so `min_budget` is a certified budget and not a proven minimum.
- Fades are taken as equally long across a group.
- A trace under `shared_fades` is slow to plan wherever its worst offset counts, as in a run that goes through all
  of it: half a minute for 30 different sizes, and more for more. Above a `plan_for` of about 0.9999, on a trace of
  many hours, or with over about 60 different sizes, a sample is too dear. The proof then asks for a sixth more slots under fades of 5%, and far more under heavy ones.
- Sizes that vary, traces and modes together are slow to plan: up to half a minute, and minutes for
  the offers of a refusal.
- Every segment of different sizes is planned for each certificate, so time grows with the run. On dozens of
  spots' traces, a thousand different sizes take many minutes.
