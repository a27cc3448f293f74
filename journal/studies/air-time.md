# Where air time can still be saved

Before 0.8.0 we asked which of three things would save most: a leaner packet, a better code, or another way to meet peaks. The answers are for 491e7f72, and
come from `plan` and from [a simulator of ranks](../patches/study-air-time.patch).

| Idea | Saves | Decision |
|---|---|---|
| [Packets of several subframes](../decisions/packets-of-full-size.md) | 23% on LTE, and 3% for Kestrel Arena at a full MTU | Built for carriers |
| [A lean header](../decisions/lean-header.md) | With those, 25% and 7% | Built |
| [One signature for a layer](../decisions/layer-signatures.md) | 4 to 6% more | Built as a switch, without TESLA |
| [An early start](../decisions/early-start.md) | 9 to 11% under long fades, and 1.5% under short ones | Built |
| Codes across segments or layers | 1 to 3% | Not built |
| Peaks that borrow from the next second | 28% on uncapped football, and 8% under a cap | Not built |
| Filling a layer's last packet from the next layer | About 4 of Kestrel Arena's 965 slots | Not built |

## Codes across segments and layers

We expected most from these, since streaming codes are made for bursts under a deadline. In the simulator, a repair packet may mix the lower layers of the last
segment with those of this one. A Viterbi pass gives the rank, and matched Gaussian elimination on 20,000 random codes. A local search chose the mix over time, so
results vary by about 3 slots. Each kept 99.5% on at least 4 million fresh segments for each group.

Each cell is for Kestrel Arena, the tight cell and the long fades.

| Code | Slots | A phone's dense work | % missed in the second whole segment after a restart |
|---|---|---|---|
| The product | 965, 716, 1,098 | | |
| Its scheme in the simulator | 964, 718, 1,103 | 1 | 0.5 |
| Across segments | 954, 715, 1,084 | 1.5, 1.5, 1.7 | 5.7, 38, 1.3 |
| Across layers | 965, 718, 1,089 | 1.9, 1.8, 1.9 | 0.5 |
| Both | 943, 710, 1,071 | 2.0, 2.5, 3.1 | 1.0, 11, 1.3 |
| Each layer in 2 to 8 nested parts | At most 2 fewer | | |
| Today's blocks, started early in chunks of 100 ms | 875, 705, 979 | | |
| The same in chunks of 250 ms | 893, 707, 1,000 | | |
| Segments of 500 ms, with the same delay in all | 900, 734, 1,020 | | |

So 2% would cost twice the work, a new proof for the shuffled code, plans that depend on their neighbours, and phones that keep state. The search did not weigh
work or restarts, which could be traded for slots. What helps against a fade is the time that a block covers, and the early start adds that.

## Borrowing

Each segment of a football match took the shortest tail in the next second that kept its promise. It knew only the sizes so far, and every second kept its budget.

| Slots | The product | A fixed tail in the simulator | Borrowing |
|---|---|---|---|
| The whole video | 2,426 | 2,486 | 1,790 |
| With 95% of its bytes kept | 1,150 | 1,160 | 1,065 |

At 1,150 slots, borrowing would cut 3.3% of the bytes, where the cap cuts 5.2%. Up to 12 of each plan's tightest segments were replayed on a million fresh
paths, and the worst failed 0.464%. The others rest on a table of quantiles.

[A cap](../decisions/cap.md) alone gains more than borrowing alone, and live encoders have one anyway. With borrowing, each plan would depend on the one before, and
the budget would hold only for those very sizes. It is worth building only if uncapped video matters. We did not try it together with codes across segments.
