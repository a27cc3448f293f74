# The worst phone

The rankings of phases and offsets below were later [replaced by proofs](planner-proofs.md).

## The problem

At a291424, `simulate` contradicted `plan` on small made-up scenarios. They are now tests in
`tests/cli/test_plan_claims.py`.

| Channel | Claimed | Measured | Cause | Now |
|---|---|---|---|---|
| Steps of 1,000 ms, a block of 240 slots | 99.88% bound | 96.7% | The search steered by six phases, and the same six were certified. It found a budget that fitted them. | No budget is enough; the mean is predicted at 96.6% |
| A trace with a period of one segment | 99.56% bound | One phone: 0 of 60 | The mean over offsets was certified, but each phone keeps one. | 68 slots, not 67 |
| A bad state of five segments, ten phones | Risk 0.0027 | 17 of 1,200 runs | The correlation across k segments was taken as that of neighbours, to the power k. | 0.021 |
| An empty target, two modes | 99.5% exact | 100% | Only headers in the lowest layer's mode counted. | 100% |

The audit had missed them because it gave every segment to new phones, which averages over all that
a phone keeps, and because it never counted broken runs. It now does both. At a291424 it fails 3 of
its 24 scenarios of phases and offsets, and 5 of its 16 of risk.

## Steering and certifying use different phones

A search fits whatever it is shown. So it keeps a few fixed phones to steer by, and the certificate
finds its own from the finished plan's slots.

**Phases.** A block has at most as many different phases as slots.

| Option | Verdict |
|---|---|
| Six fresh random phases | Not built. A window of bad phases a fiftieth wide escapes nine times in ten, and the search tries again until it does. |
| A proof over stretches of phases, with slots at a step's edge counted as lost | Not built. With m stretches it gives up a share 1/m of the slots, so short steps need hundreds of sampled certificates. |
| Rank all phases by exact recursion, and certify the worst | Chosen. It is every phase up to about 70 slots. Above, it is no proof: the ranking ignores how layers overlap, so a tenth is spared. |

The phase is now counted at the block's middle. The steering phones then include the two positions
in which the block lies evenly about the steps, and a hopeless case is seen at once, in 0.4 s.

**Offsets.** The failure of every offset is folded modulo the segment, and the worst fold counts.
Both rules for when it counts were built:

| Smallest budget | Mean over offsets | Worst offset, always | Worst if the trace repeats or chance cannot explain it |
|---|---|---|---|
| The periodic trace | 67, and false | 68 | 68 |
| `measured-venue` | 296 | 300 | 296 |
| Random outages, 600 segments long, in a run of 200 | 95 | 108, or 103 beside two milder spots | 95, or 96 |
| A few packets on a random trace, promised 99.9% | 14 | 16 | 14 |

We first took the worst always. On a random trace that the run does not go through, that is the
maximum of fifty noisy samples of one venue. It cost up to 14%, and made the budget and the bitrate
jump by luck: the bitrate fell by a quarter at one slot more. Neither gentler corrections of the
search's model nor 32 shifts of the layers cured that, and 96 only just did. To rebuild the loser,
make `repeats_` in `trace_cover.cpp` always true.

Two more costs showed only on long traces. Ranking offsets by the sum of the layers' failures counted
a frame once for each layer, so chance looked like a period, and an hour's trace needed 687 slots for
653. And proving the mean over 100,000 packets of independent loss took 9.6 s, against 0.4 s for
sampling it. Where the mean counts, it is sampled again.

Where a run does loop a short trace, the worst offset is what one phone really gets, and costs up to
a quarter on the audit's traces of under 100 segments, and 6% on an hour's trace in a 90-minute run.
The rule is too careful where the loop is no whole
number of segments and a long run moves each phone through many offsets. With a period and noise, in
a run shorter than the trace, an offset that fails a few frames in a hundred passes as chance.

The search still steers by the mean, so on traces it gets 16 attempts, not 8. The audit's scenarios
take about twice as long.

## The 99.9%

Each look used 3.7 standard errors, a chance of 1e-4. But a certificate looks up to 13 times, and a
search makes hundreds of attempts and keeps the one that passes. Sharing 1e-3 among 1,000 attempts of
16 looks gives 5.3. Numbering the attempts would be cheaper for the first ones, but one allocation
would no longer always get the same answer. With twice the most paths, the four main examples need
1,023, 723, 801 and 1,176 slots: one slot more in all. It still rests on a normal approximation over
32 batches or more.

## Risk

For any function of a two-state chain, the correlation falls by the chain's own memory with each
further segment, however low it starts. That mended the case. The new audit then found another in 12
of 200 scenarios, with up to 3.9 times the broken runs: shared fades had been given the memory of the
phones' own slow chain, and so were taken as few and long. Each kind of clump now has its own. All
200 then lie between a quarter of the risk and 1.5 times it, give or take 3.5 standard errors.

## A tiny group

`protect = "group"` asked for the mean at which the run's risk is 1e-4. For one phone and 30 segments
that is 3e-6, which no budget gave, although the default accepted 194 slots at a higher risk. The
allowance is now never below that of `plan_for`, and spare slots go to the risk as by default. That
takes 171.

## The library's sizes

`layer_bytes` drew new sizes for ever, but only the scenario's `segments` are certified. Certifying
the largest sizes that `variation` can give would have made the library's `min_budget` differ from
that of `plan`. So the sizes repeat.
