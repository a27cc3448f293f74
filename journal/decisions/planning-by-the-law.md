# Planning by the law

The two grades of this page have since become [a ladder](grades.md).

## The problem

At 5ec6ec6 no count told whether XOR rows decode. The planner searched for each layer's rule and decoded sampled paths, which took about 60% of its time.
On traces, on steps, in covers and for unforeseen sizes it gave up, and sent dense rows. [The shuffled code](shuffled-code.md) fails by a law in the
packets heard, so the planner need only count. But the law asks for about K / 1,400 more packets, which is up to three slots.

Two promises stand in the way of simply paying them: a budget below `min_budget` is refused, and a faster code never raises `min_budget`.

## Where the law enters

| Place | How |
|---|---|
| The recursion | A layer starts K + J packets short, where the law is J's tail. The law's floor counts as failure. |
| Sampled paths, and offsets in a trace | A look-up by the count. |
| Covers | Fewer source packets lower the law. But a cover with next to no repair packets is dense, so its smaller segments stay dense too. |
| Risk | Two phones fail on one dependency if a phone that heard the packets of both would. |
| The tables | Not at all. They only steer, and a certificate corrects them. |

## Options at the smallest budget

| Option | Verdict |
|---|---|
| Search by the law throughout | The prototype's way. It raises three of six budgets, by two or three slots, and needs a second search to know when dense rows win. |
| The same, but accept dense rows below `min_budget` | Not built. `min_budget` would no longer be the smallest budget. |
| Search with dense rows, and shuffle what still has a certificate | Those three would keep dense rows at just the budget that matters. In football that is the peak, which sizes the machines. |
| **The same, with a sturdy grade between the two** | Chosen. |

A budget is a whole number, so dense rows leave half a slot unused on average. A law a sixteenth as high nearly always fits in that.

| At `min_budget` | Slots at 19289b3 | Slots now | Grade of the neediest segment |
|---|---|---|---|
| kestrel-arena | 1,022 | 1,022 | Usual |
| tight-cell | 725 | 725 | Usual |
| same-average | 800 | 800 | Sturdy |
| measured-venue | 314 | 314 | Sturdy |
| A capped ladder, 100 segments | 1,186 | 1,186 | Sturdy |
| Football, 100 segments | 2,047 | 2,046 | Sturdy |

## The sturdy grade

The first guess was that more dense rows would do. By the bound they cannot: an XOR row with no lost source in it is wasted whatever else is heard, so w must grow too.
It grows until such a row is 16 times rarer. The table has the highest ratio of the proven bound to the law, on about 2,700 layers with K up to 2,500.

| Least w | Further dense rows, in N / K | Bound over law |
|---|---|---|
| 5 | 8 | **1.07**, with one spare packet at a tenth of the slots heard |
| 7 | 6 | 0.94 |
| 8 | 5 | 0.92 |
| 8 | 6, chosen | 0.91 |
| 8 | 8 | 0.91 |

`rule_survey --sturdy --step 0.15` then gave 0.911 on 5,344 layers up to the limits. That is a grid, and no proof for every pair.

## What is left of the cliff

A phone's predicted multiply-adds, for layers of 100 and 400 packets. Hashing comes on top, and is the same throughout.

| Crowd | Dense | At `min_budget` | Last sturdy | First usual | 128 slots more |
|---|---|---|---|---|---|
| 10,000 phones, 10% loss | 16,900 | 3,958 | 3,854 at +1 | 2,486 at +2 | 1,168 |
| 20 phones, 10% in bursts | 16,900 | 2,661 | 2,460 at +8 | 1,593 at +16 | 988 |
| 10,000 phones, 1% loss | 1,700 | 1,689, dense | 1,436 at +4 | 740 at +8 | 153 |

So the change of grade is a step of about 1.55 in that count, where dense rows would make one of 7. The small crowd stays sturdy for longer, because its slots go to the risk.
No bitrate in these sweeps was over 0.15% below that of dense rows.

## A grade for each layer

At first a segment had one grade. Just above the smallest budget, the search leaves some promise within 2% of its limit, and the usual law adds 2 to 4%.
One more packet would mend that, but there it is worth up to 0.4% of the bitrate. So all layers became sturdy, also the largest, whose promise had room.

Each layer of a single plan or a cover now goes back to the usual grade, the dearest first, if the same packets still pass. These are a phone's predicted multiply-adds, at 0.5% above
the smallest budget. We did not time them.

| Scenario | One grade | A grade for each layer | Still sturdy | Bitrate |
|---|---|---|---|---|
| kestrel-arena | 1,881 | 1,399 | None, and layer 1 is dense | -0.06% |
| tight-cell | 2,358 | 1,761 | Layer 3 | -0.15% |
| The same with 200-byte packets | 11,720 | 10,202 | Layers 2 and 3 | -0.15% |

It costs one certificate for each sturdy layer. A run that sheds peaks keeps one grade, since its certificate is of the whole run.

## Phones that share a draw

The law is far too high for a phone that loses next to nothing, and the merged path of two good phones is such a one. By the law alone, a crowd with 5% loss would
seem to fail together. But whatever a phone loses, it has at least P - lost more dense rows than unknowns, and the risk takes the lower bound.
Promises do not, since that bound need not fall with K, which covers rely on.

A risk above 1e-4 was at first allowed to rise by a quarter. Under alternating losses that took it from 0.21 to 0.25, so the rise is now also held to 0.02.

`Audit/SharedDraw` was run once on 40 crowds under shared fades, one slot above the smallest budget. Three stayed dense. In the other 37, about as many of 1,500 runs broke as the risk said.

For a segment that nobody foresaw, comparing the whole risk made a live sender wait: 180 ms of CPU in Kestrel Arena and 630 in the measured venue, where dense rows take under 30.
Such a segment aims at no risk of its own, so it now first asks only whether bad draws alone could break a run. That takes about 50 and 15 ms.
