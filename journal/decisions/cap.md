# A cap for the encoder

## The problem

Each segment must keep the promise by itself, so the largest sets the budget. On Kestrel Arena's crowd, football took 2,605 slots.
Shedding the peaks saves slots, but weakens the promise ([each segment](each-segment.md)). A broadcaster would cap the encoder, and
the planner did not say where.

## What a first study found

It used an earlier planner, on tables of sizes that a script had cut. The script was not kept.

A segment's need is nearly linear in its layers' source packets. A fit to 48 plans for that crowd gave

    slots = 0.7 + 5.287 K1 + 2.894 K2 + 1.925 K3 + 1.304 K4

Its error on plans that it had not seen was 0.55% rms, and 3.7% at worst. It predicted 2,595 slots for football. A packet of the
base costs four of the top layer, so a cap on the sum of the bytes would be the wrong limit.

With all layers of a segment shrunk alike to a cap on that sum:

| Cap | Segments cut | Bytes removed | Median and worst cut | `plan` then needed |
|---|---|---|---|---|
| 1,100 | 34.7% | 7.7% | 13%, 58% | 1,205 |
| 1,200 | 22.6% | 5.0% | 12%, 54% | 1,297 |
| 1,400 | 9.6% | 2.1% | 10%, 46% | 1,497 |

The planner asked for about 100 slots above the cap, though six extreme rows at 1,100 needed only 1,095 to 1,099 by themselves. The likely
cause was its 64 covers: a box around segments that lie on the cap has its corner above it. Covers are now cut until none raises the budget
([N27](../bugs/N27-covers-raise-the-budget.md)). The picture's quality was not measured.

Sharing one budget among streams is the other way to flatten peaks. By the formula it saves 32 to 46% on different stretches of the
match, 6 to 9% on video that is already capped, and nothing where the peaks coincide. So the cap came first.

## The weights

Both were built. The first is at d69b66c4. For each we filled football's cap of 1,138 slots with other mixes of layers, and planned each mix
by itself. The budget was 1,150, with `spread_ms = 950`.

| Weights | Base to top | Slots that the mixes needed | Football keeps | Its `min_budget` at 94.5% |
|---|---|---|---|---|
| The tables' rates for the mean segment | 4.83, 2.80, 1.82, 1.23 | 1,073 to 1,198; 7 of 24 over the budget | 95.18% | 1,120 |
| Each layer with nearly all the slots (chosen) | 4.55, 2.77, 1.86, 1.30 | 1,123 to 1,140; none of 9 | 94.80% | 1,130 |

We had guessed that a mix needs more than its corners suggest, since small layers need more to spare. Under fades it is mostly the other way round,
likely because each layer of a mix gets the part of the block that suits it. So the corners give a cap that the
mixes stay under. The first weights keep 0.4% more bytes, but their cap is false for a video that is heavy at the top.

The guess holds where packets are few, so the centre is certified too. The corners come from the tables, and get 1% of slack.
We then planned the corners and five random mixes for eight plans, with fades, modes, a trace and 100 to 2,500 slots. All 69 fitted, in 92.8 to 99.5% of the budget.

A capped run is weighed at its uncut peak and not at its budget, so that `min_budget` names a cap that is found again when it is used.
That makes football's weights 4.66, 2.80, 1.87 and 1.29.

## One certificate for all sizes under the cap

It was to replace the covers. We found no way that is both sound and cheap.

| Option | Verdict |
|---|---|
| Trust the linear rule | It held in 69 of 69, but a fit is no bound. The first rule looked as good, and was 5% off at a corner. |
| Certify the corners, and infer the rest | That takes a need which is convex in the packets. It is not: on `same-average.toml` the corners need 975 to 984 slots, and a mix needs 991. Each mix also has other slots, and on a trace nothing follows from one set of slots for another. |
| Certify each layer by itself, and add the failures | Layers mostly fail together, so the sum wastes the allowance, and halving that costs 7% (1,048 slots for 1%, 1,120 for 0.5%). A layer's slots also depend on the other layers' sizes, so it is no table of one dimension. Not built. |
| Cover the whole simplex with a lattice | Sound, since fewer source packets never fail more. With L layers and a waste of w it takes about ((L-1)/w)^(L-1) / (L-1)! covers. For four layers that is 4,500 at 10%, 36,000 at 5% and 4.5 million at 1%. Football has 1.8% to spare. Not built. |
| Cut first, and certify what is left like any video (chosen) | At most one cover for each segment. Football's lowest cap is 1,127 slots and needs 1,130, so the 100 wasted slots are gone. |

A run that is not capped would need the covers anyway. A size that nobody foresaw gets its own certificate in the library.

## Planning time

One run each on four cores of a busy machine, in seconds of wall time and of CPU.

| `plan` | Before | After |
|---|---|---|
| Football capped in 1,150 slots, against d69b66c4 | 16.0, 55 | 4.4, 14 |
| Kestrel Arena, which now gets a cap, against d69b66c4 | 0.71, 1.8 | 0.86, 2.1 |
| Football in 2,600 slots, likewise | 1.56, 4.5 | 1.70, 4.8 |
| Football refused at 1,150, which now tries the cap, against 9133243 | 2.9, 7.2 | 4.2, 9.8 |
| The first 300 segments of `full-match.toml` refused at 1,300, likewise, on 20 shared cores | 4.1, 9.3 | 4.3, 11.2 |
| Football capped and refused at 1,000, with its offers | | 13, 41 |

The first search planned the whole run at each cap that it tried, and the last one twice more. Now the centre's certificate names the cap, one plan of
the run mostly confirms it, and the planner keeps that plan.

Where no budget helps, the search for a corner ran on to the limits: 59 s of CPU for 22, with fades of 3 s. It now ends at twice its guess, and such a plan has no cap.

## With real decoders

Football in 1,150 slots was `kept` over all 2,984 segments, with 50 simulated phones at each group's worst loss. From pitch-side to the concourse
they reached 99.92, 99.84, 99.82 and 99.77%, where 99.92, 99.83, 99.80 and 99.78% were predicted.

## Smaller choices

- **The cap is stored with the run,** as the spread is. A segment's sizes stay a pure function of the settings, so two towers cannot differ.
- **`min_budget` is always the lowest cap's.** It was the least of that and the chosen cap's. With three modes a cap of 577 happened to need 580
  slots, where 576 needed 583. So 580 was named, and 582 was refused.
- **The highest cap is not always the best.** It puts the run at its smallest budget, with nothing left against bad luck. A low risk
  ranks above the bitrate, so the cap then falls, as far as `keep_bytes` lets it.
- **Rivals in `--compare` send the same cut video.** Else the layers' smallest budget would be for fewer bytes than theirs.
- **The ladder's buffer** is a fifth of a segment. Any split of the bytes between buffer and rate is safe, and no other was tried.

## The rules in detail, as of 0.6.0

### The cap

Every plan ends with the cap for its budget and spread. This is Kestrel Arena's crowd with a football match, in 1,150 slots:

```text
The encoder's cap: 1,138 slots in a segment, at 4.659 / 2.799 / 1.867 / 1.294 for each source packet of 1000 / 1000 / 1000 / 1000 bytes.
```

A segment is within the cap if its layers' source packets, each times the layer's weight, add up to at most those slots. The cap is a close
estimate of what keeps `plan_for`, and no proof. So the planner certifies each of the scenario's segments, and a live sender asks
[the library](../../docs/library.md#peaks), which certifies each new size and cuts further if it must.

```toml
[video]
sizes = "match.csv"
capped = true
keep_bytes = 0.95
```

With `capped`, a segment that is over the cap has all its layers scaled down alike until it fits. `simulate` and `run` send those sizes.
That match needs 2,426 slots uncut. In 1,150 it keeps 94.8% of its bytes, and its largest peak keeps 46%.

- A video that fits the budget as it is stays whole, unless its [risk](planner-search.md#risk) is high. The cap falls while that lowers the risk.
- The cap never keeps less than `keep_bytes` of the run's bytes. `min_budget` is the least that keeps that share.
- With `shed_peaks` too, targets are shed only once the cap can fall no further.

| Field | Meaning |
|---|---|
| `cap` | In `plan --json`: `slots`, and for each layer its `slots_per_packet` and the `packet_bytes` in which its packets are counted. A layer that nobody is promised weighs 0. Null if nothing is promised, if no budget or no video keeps the promises, or with `coding.packets`. |
| `trimmed` | In `plan --json` and the verdict: how many `segments` are cut, `bytes_kept` as a share of the run's bytes, and `worst_cut`, the largest share that one segment loses. Null without `capped`. |

`capped` does not go with `files` or `coding.packets`. In `--compare`, every approach sends the video as it is cut for your budget.
Layercast counts bytes, and does not judge the picture.

### The ladder

`ladder` scales the scenario's mean sizes alike, to the largest that keep `plan_for` in every segment, to 0.25%. It prints them as
`layer_kbps` for the scenario, and as `-maxrate` and `-bufsize` for each layer's own bytes.

In one segment an encoder can give its whole buffer and what its rate adds meanwhile. So the buffer gets a fifth of the layer's bytes, and
the rate the rest. The buffer then holds a frame only if a segment has at least four. For [imported](../../docs/commands.md#import) video, the first segment's
container is taken off before that. x264 and x265 keep to these options. libvpx does not, so check any other encoder's sizes.

The ladder leaves no slots to spare, and none for a layer or rendition that nobody is promised. Plan it to see a small crowd's risk.
