# From a carrier to MCS and MHz

An operator starts from a bandwidth, subframes and a list of MCS, and must hand over an MCS and an overhead for
each layer, and a cost in MHz. We took payloads and gave slots, and a plan could change a layer's mode in every
segment, which no bearer does.

Two inputs give the figures below. *Three modes* is `tests/cases/data/three-modes.toml`. *The walk* has 2,324 seats from an indoor 5G log
(`Lvl4_AllRRUOn_Anomaly_label.csv` in github.com/FCCLab/sutd_5g_dataset_2023), from −13 to 27 dB. It has Rayleigh fading at 2 Hz and no drift,
six subframes of 10 MHz, MCS 4, 9, 14 and 20, and layers of 300, 1,000 and 2,000 kbit/s. The first is promised to the best 60%.

## Blocks and thresholds

The block sizes are the standard's, for 15, 25, 50, 75 and 100 resource blocks. They were read in ns-3's
transcription of TS 36.213 (`src/lte/model/lte-amc.cc`), and not in the 3GPP text.

No standard gives thresholds, and link simulators disagree. The SINR for 10% BLER in 10 MHz, in dB:

| MCS | ns-3, unicast | OpenAirInterface, unicast | Broadcast, estimated from the latter | Our formula |
|---|---|---|---|---|
| 4 | −3.4 | 0.6 | 1.9 | 2.5 |
| 9 | 1.5 | 3.8 | 6.3 | 7.4 |
| 14 | 6.4 | 7.9 | 10.9 | 11.3 |
| 20 | 12.2 | 12.1 | 16.3 | 15.9 |

A unicast table flatters the broadcast channel, which has only 102 data elements in a resource block. So the
threshold is Shannon's limit for the block's bits on those elements, plus 4.5 dB. The mean gap is 3.9 to 4.9 dB in
OpenAirInterface and 5G-LENA, and 1.5 to 2.8 dB in ns-3 and Sionna. We took the cautious pair, and `margin_db`
reaches the other. The formula knows no modulation, so MCS 9 and 10, with one block size, have one threshold.

MCS 26 puts 30,576 bits on 5,100 elements of 6 bits in 10 MHz. The formula would give that a threshold although
hardly any parity is left, so the list ends at 25.

The thresholds matter more than anything that the planner decides. On the walk, 3 dB change the cost 1.5 to 2.3 times:

| `margin_db` | −6 | −3 | 0 | 3 | 6 |
|---|---|---|---|---|---|
| MHz | 0.63 | 0.94 | 1.75 | 3.17 | 7.3 |
| The first layer's MCS | 14 | 9 | 9 | 4 | 4 |

At 0 dB a `run` of 2,000 phones was kept, at 99.97% for a predicted 99.96%. It missed 10 outcomes, as `simulate` did.
With `drift_db = 3` the promise takes about 4 MHz at MCS 4, and that run was kept at 99.98%, as predicted.

A run stores the modes and the air that the standard gave, and not its name. A better formula then changes no stored run.

## Fixed bearers

Only the last option was built. It now gives the modes of the smallest budget, and a plan [has its own](bearers-for-the-budget.md).

| Option | For | Against |
|---|---|---|
| Search every assignment | It finds the least budget | Four modes and four layers make 256 searches |
| Each layer's leanest mode by the first tables | Nearly free | Of many promises those tables hold only a few, picked by a mean loss that leaves out the modes. A group that is deaf in the chosen mode may be missing |
| Let each set of tables choose | No second search | Tables are made anew for another budget and for unforeseen sizes, so a mode could change on air |
| **Search with free modes, take the neediest segment's, and search again in those** | Every promise has been heard, and the certificate is for the modes that are sent | Two searches. The choice ignores what spare slots could buy in bitrate |

The choice is settled into `coding.mode`, as the spread is into `spread_ms`. Towers and the hint need nothing new.

| Free / fixed | Smallest budget | Mean kbit/s | CPU seconds of `plan` at 701220d7, once, on a busy machine |
|---|---|---|---|
| Three modes, in 600 slots | 540 / 540 | 3,093 / 3,093 | 2.7 / 3.3 |
| In 900 slots | 540 / 540 | 4,284 / 3,973 | 3.6 / 3.9 |
| In 720, with `variation = 0.3` | 661 / 661 | 3,803 / 3,518 | 7.1 / 7.7 |
| The walk | 175 / 175 | 1,289 / 1,293 | 14 / 15 |
| With `margin_db = 3` | 317 / 317 | 762 / 762 | 15 / 17 |

Of all 27 assignments of the three modes, the chosen one needs least. The next need 621 and 646 slots.

So fixed bearers cost no slots here, and about 7% of the bitrate where slots are spare. Sturdier modes for the promised layers would
win some of that back. We do not take them: the MHz that a plan quotes would then be for other modes than those in its table.

At first a layer that nobody is promised took the tables' leanest mode. On the walk that was MCS 14, and gave 1,229 kbit/s. Such layers now
take the modes that the tables give most bitrate in the whole carrier. Using `budget` there would be closer, but those modes also move the search's
first guess. The smallest budget could then change with the budget, and an offer be refused. For the same reason the second search once ended
at 727 slots where a single mode needed 726. So where the first search ends lower, its policy is tried in the fixed modes too.

## A larger carrier

More subframes move the slots in time, and more MHz change every block and threshold, so no certificate carries over. Scaling the loaded
scenario would have to know which thresholds were the user's. So each offer reads the scenario again with that one key set, and plans it.

## Unicast

At a9fce7b unicast paid for the mean segment, while the plan pays for the largest. Now it pays for the largest too,
since all phones watch the same segment at once. With `shed_peaks` it drops as many as `plan_for` allows.
It is still flattered: feedback is free, and only the mean number of repeats is counted. It is also denied what a
real unicast link has: more data elements, several antennas, and a mode that follows the fading.

With a cap, unicast and block FEC send the video that the plan's cap leaves. With renditions, each sends the one that is wanted.
Either way they need the same slots beside renditions as beside layers of the same quality.
What one mode for each phone costs unicast under drift was not measured.

## The rules in detail, as of 0.6.0

### Bearers

| `coding.bearers` | A layer's mode | Default |
|---|---|---|
| `"fixed"` | Stays the same for the whole run. | With a `standard` |
| `"free"` | Is chosen for each segment. | Otherwise |

Fixed modes are chosen for the smallest budget, in the segment that needs most. A larger budget buys more
FEC in the same modes. On a carrier, a layer that nobody is promised gets the mode that gives most bitrate in all of
its slots. To choose them yourself, set `coding.mode`, and do so whenever you set `coding.packets`.

### Comparisons

`--compare` gives each approach's smallest budget, and its mean bitrate and worst phone at your
budget on the true channels, over the whole run. Each may spread and choose its modes as the plan does,
and is planned for the channels that the planner was told of.

| Approach | Sends |
|---|---|
| `layered` | The plan itself. |
| `one-stream` | The best promised quality to everyone. At your budget, the largest stream that every promised group can decode. |
| `equal-overhead` | The layers, with packets in proportion to their sizes. |
| `simulcast` | A whole stream for each promised quality. A phone plays the best that it decodes. |
| `renditions` | With [`video.renditions`](../../docs/model.md#renditions), the plan itself. `layered` is then a rival, in place of `simulcast`. |
| `independent-loss` | The plan of `--assume-independent`. Its smallest budget is the one that it believes in. |
| `no-spread` | The plan with `spread_ms = 0`. |
| `block-fec` | What FLUTE with Raptor sends: `one-stream` in one mode, with each segment a block in its own frame. Dense GF(256) rows stand for an ideal code. |
| `unicast` | Each judged phone its own target, in the mode that suits it, at 1 / (1 − loss) slots a packet. Its budget is that of the largest segment. With `shed_peaks` it leaves out the largest 1 − `plan_for` of them. It has no margin for bad luck. In too few slots it serves as many phones as fit. |

A stream of its own needs 1 / (1 + `video.layering_overhead`) of the layers' bytes for the same
picture, and is credited with their bitrate. `--compare` also prints the overhead from which
simulcast needs no more slots than the layers.
