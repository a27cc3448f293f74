# One evaluator, one certifier, one search

## The problem

The planner of 0.2.0 (commit `0131134`) had 71 files, 6,200 lines and seven searches. It also gave
wrong answers:

| Case | It said | The truth |
|---|---|---|
| A periodic trace | 99.95% | 92.4%: its replays began at even steps, in step with the period |
| `burst_packets = 1` over a range of losses | 99.99999998% | 86.8%: the worst phone was not at the end of the range |
| Advice for a refused budget | Fits | It was tried on one segment only |
| Budgets 129, 130, 131 on a trace | Accepted, refused, accepted | |
| 256 groups in 200,000 slots | | 22 GB |

A spread, a new code and modes would each have been one more search. So we wrote it again.

## What we chose

Every choice is a field of one `Design`, which is free of sizes and of the budget. The search moves
only the packets, and lowers one cost: waste, plus 10 times the excess of the run's log risk, plus
1,000 times the excess of the promises' log failures. The waste is slots when we want the smallest
budget, and bitrate missed when the budget is given. Any other choice is tried by changing its field
and letting the search balance the packets again.

One counting rule serves every code. A layer is some pieces, each of which any `size` of its slots
give back, and global rows for what the pieces lack. Systematic, plain, repeated and grouped codes
are all of that form, so the stored plans of 0.2.0 are evaluated by the same lines.

It did not come out smaller: 8,800 lines against 6,200, or about 5,900 against 4,150 without comments
and includes. It now also plans spreads, modes, shared fades, spots and a group's share. What shrank is
the number of mechanisms.

We kept what had held: exact recursion for a layer, tilted paths side by side for the overlap
([odds](planner-odds.md)), and the bound for sparse rows.

## Options that we weighed and did not build

- **A free profile for each layer, by gradient.** It could have found shapes that we have no name for.
  But it needs a second, Gaussian model of the noise within a cell of time, whose tails are wrong just
  where the promise lies. Three parameters for each tier of layers reached the prototype's 1,022
  within one slot.
- **Sampling conditional on a layer's failure** (Karp and Luby). It has bounded error at any rarity,
  but its paths depend on the allocation, so the search could not compare two on the same losses.
- **Drawing whole fades for the planner's paths.** We estimated 0.7 to 2 µs a path at a thousand slots,
  against 0.07 for a coin in every slot and lane.

## Coins for a few lanes

Those coins were still a third of a plan's time, and half at 25,000 slots, although few lanes turn in
any slot. The lanes of a batch need not be independent, since the error is measured across batches. So
one lane of each word, at a random place, gets 64 times the chance to turn. Each lane's own path has
the same law, for one random word instead of twelve. Kestrel Arena's first plan fell from 760 to 390 ms.
Counters of a constant depth, which stay in registers, then took a further segment from 80 to 60 ms.

## What went wrong on the way

- **The pivotal share from a wide window.** The models need to know how often a layer alone decides.
  We first took the paths within half a failure's weight of its edge. Under long fades a small layer
  that never decides then seemed to do so 40% of the time, and long-fades in its own frame took 1,670
  slots with 134 packets for the base. The 48 paths nearest the edge give 1,645.
- **Runs that ended short.** Kestrel Arena in its own frame took 1,426 slots. A last run of a few
  packets is wasted, and the first lay half a step from the block at the end. Whole runs, a whole step
  away, and one try with a full layer at each end gave 1,417. 0.2.0 had 1,410.
- **A cost taken for a number of slots.** When the trust region kept the packets short, the cost held
  the penalty, and a design of 54 slots reported 198,586. On a trace with a period of five packets that
  made the planner refuse 90 slots where 55 do. The estimate is now the packets, stretched by the
  failure's excess.
- **Modes compared on the wrong promises.** The search models only the promises that bind. A faster
  mode looked 1 slot cheaper because the group that it hurt was not among them, and ended 3 or more above
  an exhaustive search, in 1 scenario of 25. Promises that bind in any mode are now modelled. All of
  400 scenarios are within 2 slots.
- **Losses that alternate.** With `burst_packets = 1` at 50% loss, two layers in turn are all heard or
  all lost, and so are two segments in turn. The search ran away to 5,407 slots. Packets in pairs, in
  their own frame, need 82.
- **We dropped the exact cover of a trace, and had to bring it back.** Sampling cannot show a failure
  below 1e-6 in fewer than 9 million paths, though a trace of 1,000 packets has few different offsets.
- **Codes at the smallest budget.** There one slot is worth 0.25% of the bitrate, all that a code may
  cost. The first choice of codes fell back on dense rows at 1,028 and 1,033 slots but not at 1,023 or
  1,040. [Groups](code-groups.md) has the cure.

## What each part of the order buys

120 random scenarios, none tuned to: 1 to 6 layers of up to 1,000 packets, 1 to 5 groups, deadlines of
half a segment to three. Each row is the rise in the smallest budget without that part.

| Without | Spread: mean | Most | Over 0.3% in | Own frame: mean | Most | Over 0.3% in |
|---|---|---|---|---|---|---|
| The edge | 1.09% | 10.0% | 43 | | | |
| Blocks at the ends | 0.04% | 1.1% | 8 | 0.38% | 7.1% | 23 |
| Going by time | 0.02% | 1.5% | 7 | | | |
| Runs | 0.00% | 0.0% | 0 | 0.00% | 0.4% | 1 |
| All of them | 1.36% | 10.0% | 53 | 0.41% | 7.1% | 23 |

We had expected the edge to matter least, as it does for Kestrel Arena.

By the mean, going by time and runs should go. We kept both. Kestrel Arena needs 1,044 slots in an
even order, and 1,027 without going by time, against 1,023. Without runs its own frame needs 1,422,
which is 0.85% above 0.2.0, and alternating losses would have no cure. What did go
is the eight hand-tuned attempts, the searches for copies and density, and stretching a schedule to a
larger budget.

Against 0.2.0, with `spread_ms = 0`, the mean ratio on those scenarios is 0.9996. Two rose by more than
0.5%: 62 to 63 slots, and 1,795 to 1,820, where 0.2.0 found long runs for a top layer. With the spread
none rose, the median is 0.93 and the best 0.43.

## Every segment

A certificate for larger layers holds for smaller ones in the same slots. So the run's sizes are split
like a k-d tree, dearest box first, and each box's corner is certified. A segment whose own search
finds no certificate takes its corner's slots. The price is a budget above any one segment's need when
the boxes run out: 16 layers that vary by 30% ask for 2,019 slots over 30 segments and 2,357 over
5,400, and we did not measure how much of that is the boxes'.

## Best effort

0.2.0 kept the promises of as many layers as it could, whatever that cost the next layer. On
long-fades, fades of 150, 200 and 400 ms gave 91%, 0% and 93%. Any rule that keeps some promises whole
has such a step where it gives one up. We first counted the phones on target, which has none. But it
chased a top layer that a tenth of the phones got, and starved the base: 765 kbit/s at 550 slots, and
1,967 at 500. Each layer up to a phone's target now counts by its bytes. One sum also let three groups
of tight-cell fall to 98.7% beside a fourth that hears nothing, so groups that get under a tenth anyway
are set aside.

## The audit

`planner_survey --audit` plans random scenarios of every kind at their smallest budget, and sets each
claim against real decoders. In its first 120, no bound, prediction, larger budget or remedy failed.
The bitrate fell with a larger budget in four:

- In two a layer changed its mode to lower a risk that stayed near 0.9, for up to 21% of the bitrate.
  A mode may no longer be changed at the bitrate's cost.
- In one the new slots went to the risk, which fell from 0.003 to 0.0008 for 0.9% of the bitrate.
  That is the order of the priorities.
- In one, 9 slots fell worse than 8 on the periodic trace of a group that is promised nothing, by 1.6%.
  We left that.

## Risk against many seeds

A second check, from outside the code, set `risk` against the share of seeds whose verdict was `broken`.
It agreed for chains and for a group's fades. Two kinds were wrong:

| Scenario | We said | Broken | We now say |
|---|---|---|---|
| Three groups under the cell's fades | 38% | 18.7% of 300 | 16% |
| A trace with a bad stretch of 120 s, 20 phones | 2.6% | 29 of 150 | 20% |
| The same, 200 phones | 6e-6 | 3 of 200 | 1.0% |
| A trace with one outage of 20 s, 30 phones | 9.3% | 34 of 150 | 22% |

The first counted one fade once for each group. For the others we had taken a phone's failures as a
Markov chain over the segments, fitted to one pair. A walk through a dead spot is not that. The planner
now follows hundreds of phones through the run's replay, and takes the law of their misses from there.

With variable sizes the risk is still that of a run of the dearest segment: 6.6% where 300 seeds gave 0.

The same check found that the spread with the lowest estimate is not always the one with the smallest
budget on a rough channel. A chain that alternates in every slot asked for 236 slots where 62 do in
their own frame. Both are now searched to the end.
