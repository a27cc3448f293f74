# True fading in place of the chain

## The problem

A seat's fading was a two-state chain, matched to Rice's share and rate of fades on one flat antenna. Two corrections, for
[echoes and even fades](doppler-echoes.md), and a cap of 10 Hz patched its errors. We held it against exact Gaussian paths with effective
SINR mapping (EESM), on the stadium's worst covered seat:

- On flat fading it was safe, and asked 3 to 42% too much. It refused one case that fits.
- For two antennas under TDL-B100 it asked 1.2 to 5.3 times too much.
- For one antenna at 10 Hz, a plan for 0.5% failed 4.5%, 41% and 75% of its blocks under TDL-A30, B100 and C300 (Y17). That hangs on EESM's
  beta: the 41% runs from 1% to 88% as beta goes from 1 to 0.36 thresholds.
- V231, V232 and V234 had the same root.

## The process

One loop of Clarke's field has 2^19 points, 12 to a Doppler period. A branch adds two reads of it at the phone's own offsets, and the field
runs straight between points. So the summed power is a parabola along each stretch, and a slot costs three products whatever the branches.

| Choice | Instead of | Why |
|---|---|---|
| A tape | A sum of sinusoids | Exact correlations over a block take about three waves for each Doppler period, which is 600 at 100 Hz |
| Two reads | One | In the prototype, failure rates varied by 16 to 57% between tapes of 2^18 points with one read, and by 3 to 8% with two |
| One tape for every seed | A fresh one for each certificate | The planner then samples the very law that the phones meet, and plans stay free of the seed. Its bias against the Gaussian law is in the comparison below |
| A straight field | The prototype's eight taps on the power | Four taps err by about 0.003 of the mean power, which is a third of a level at −20 dB. The line keeps every fade's law, and its variance ripples by 1.7% |
| A fraction of a point for each phone | Slots on one grid | Otherwise slots in step with the grid all meet one side of that ripple |
| A fresh dither for each slot | A window of a shuffled table | A table has only a few dozen independent windows |

Phones and planner call one function, for 1 path or for 64. A second copy of the tape is stored with a stride of 65, so 64 neighbours lie
far apart in time, and the loop over them is plain vector code. We dropped the prototype's random phases, since random offsets give as much.

Outage and the rate of fades are within 3% of Rice's forms for 1 to 4 branches, k of 0 and 10, and levels down to −20 dB. The power's
autocorrelation is within 0.02. The dither ends at a BLER of 1.2e-4, about 1.1 dB above the middle of the curve.

## Delay profiles

At most four flat branches stand in for a profile. Their number and Rice factor follow from the band's correlations. Each mode's level
comes from matching quantiles of 32,768 draws of the band under EESM to those of the branches. Thresholds are raised by 1.5%, or 0.06 dB,
for the errors of both. That figure was a first guess, and was not tuned.

### The levels under a profile

That first fit held for 9 MHz, single slots and the default `plan_for`, which was all that the audit tried. Outside them it gave false certificates:
[Q515](../bugs/Q515-wide-band-seen-in-32-places.md), [Q501](../bugs/Q501-span-under-a-profile.md) and [Q504](../bugs/Q504-tail-beyond-the-quantiles.md).
The branches stayed. Their levels now come from one estimator, which gives the law of the least power in a packet for the band and for the branches alike.

| Choice | Instead of | Why |
|---|---|---|
| Subbands a twentieth of the inverse delay spread apart | 32 of them | At MCS 28 under TDL-C300, EESM feels a notch over about 0.2 MHz |
| Quantiles of a whole packet | A faster clock within a packet | The right speed differs by mode and level, and all modes meet one process |
| Subset simulation down to 1e-7 | Going on at the last slope | With a line of sight the tail gets flatter further down, so that would flatter too |
| Each stage's tail counts 5% more, and the 1.5% stay | More draws | That is about a stage's standard error, by our count |
| Each mode has draws of its own | Shared bands | The tails differ by code rate, and one more mode then changes no other's levels |
| Spans are ranked on the levels of one slot | Fitting each | The usual spans have 108 slots together |
| Stand-in | Twelve true taps for phones and planner | A slot would cost hundreds of exponentials where it now costs three products |

None of the other choices was built. The branches' memory is still matched to the band's mean power at 32 points, which stored runs need bit for bit.
With a line of sight on a wide band, that can understate a block's variance under fast fading. By hand, the 1.5% cover it.

Case Q515b judges generated links by a reference in `tests/cases/planning/radio_reference.py`. They cross 3 to 100 MHz, the three profiles, spans up to 8,
2 to 200 Hz, drift and antennas, at a `plan_for` of 0.995. We had time for 52 that fit, with 20,000 blocks each. None failed more often than its bound, and the most
was 0.47%. In 40, the budget had no room for one more source packet. In 4, it had room for 15 to 38% more.

One link first seemed to fail 0.67%, on 100 MHz at MCS 28. The reference's own subbands were a tenth of the inverse delay spread apart, and with finer ones
0.23% failed. So we had thought too well of coarse subbands, and the program's went from a sixteenth to a twentieth.

These are single runs on a machine with far more work than cores. We did not time a phone, whose only new work is in the packets that straddle a spell of drift.

| Example | Slots at 673c98f4 | Now | CPU seconds at 673c98f4 | Now |
|---|---|---|---|---|
| `lte-stadium.toml` | 180 | 180 | 3.8 | 6.7 |
| `5g-broadcast.toml` | 200 | 204 | 1.9 | 2.8 |
| `nr-mbs.toml`, with its [smaller blocks](../bugs/Q707-nr-pilots.md) | 87 | 105 | 1.3 | 1.9 |
| `wifi.toml` | 286 | 287 | 3.0 | 2.6 |

## The planner

Fading is one class behind [the interface](channel-interface.md), and gives only paths. We expected to need importance sampling. On paper each kind gained
ten times at most at 0.5%, for a dearer path, so we made plain paths cheap instead. None of these was built:

| Estimator | Why not |
|---|---|
| Tilt the offsets towards quiet stretches of the tape | With two reads, half of the tilt goes into their difference, and the weights' variance grows without bound |
| Exact low-rank paths, with their scale integrated out | It gained 15 to 94 times for rare failures in the study, but only without a line of sight, and needs a second sampler |
| Draw many paths roughly, and keep the bad ones | A rough path costs a fifth of a whole one |
| One path for all modes and seats, by its K-th strongest slot | It does not fit paths as bits, on which every other kind of loss is laid |

These are single runs of `plan examples/lte-stadium.toml` on a busy machine, where the chain took 2.6 s of CPU. It takes 2.1 s on a quiet one.

| Step | CPU seconds | Smallest budget |
|---|---|---|
| The prototype, on a quiet machine | 26 | |
| 16 paths at a time, with no chain drawn for a loss of 0, which had taken 18% | 12.7 | 241 |
| 64 at a time. We had hoped for twice the speed, but the products themselves dominate | 10.9 | 242 |
| Predictions draw at most 32 batches for each seat, and certificates stop at a margin of 14% for 10%. These two were not timed apart | 7.0 | 243 |

| Stadium | MHz with the chain | MHz now | The study's reference | CPU seconds |
|---|---|---|---|---|
| Flat, one antenna | 2.53 | 2.43 | 2.39 | 7.0 |
| The same at `plan_for = 0.9999` | | 3.88 | | 40 |
| The same with sizes that vary by 0.3 | | 3.13 | | 17 |
| TDL-B100, two antennas | 2.53 | 1.35 | 1.35 | 5.0 |
| The same at `plan_for = 0.9999` | | 1.45 | | 24 |
| The same at 100 Hz | 1.23 | 0.96 | 0.94 | 24 |

All keep their upper layers. A `plan_for` above 0.99999 is refused under fading, since its certificate would need more than 16 million paths.

### Searches that repeated each other

With fixed bearers, one promised layer was searched four times in the same mode: with free modes, on the leanest bearers, on the budget's, and
as the best single mode. A sample's luck hangs on its slots, so the four ended a slot or two apart. A sampled search now starts from the promised
layers alone, and so ends alike whatever the other modes are. The search with free modes stops at the tables' estimate, and the best single
mode takes the plan's own budget. Budgets are tried no closer together than a fiftieth of the sample's margin.

These are single runs on a machine with more work than cores, in packets of one subframe. The steps of the first row were not timed apart.

| CPU seconds | Flat only, before | All four profiles, those steps | And an eighth of the paths for tables far beyond their budget |
|---|---|---|---|
| The stadium | 7.0 | 9.8 | 8.5 |
| At `plan_for = 0.9999` | 40 | | 20 |
| At 10 Hz | | 25 | 21 |
| TDL-B100, two antennas | 5.0 | 4.7 | 4.2 |
| The same at 0.9999 | 24 | | 18 |

We had expected the last step to gain a quarter. Under planned events, `plan` searched every single mode, also those that are hardly heard.
Leaving those to the tables took one such plan from 115 to 22 s.

## Against a reference

`Audit/TrueFading` plans a layer of 38 packets on a generated link, from 0.3 to 200 Hz, with 1 to 4 antennas, their correlation, every profile,
k of 0, 3 or 10, and code rates from 0.3 to 0.85. A reference that shares no code with the product then judges that budget.
`LAYERCAST_SEEDS=100` asks for 100 links, of which 91 ended in the time that we had.

- At most 0.52% of the blocks failed where 0.5% was certified, with a sampling error of 0.02 points.
- In 87 links the budget was within 5% of the least that the reference allows, or 10% below 1 Hz.
- The other four have Rayleigh fading of 2 to 6 Hz under B100 or C300, one or two antennas, and a code rate above 0.65. With 5% fewer slots they
  still fail only 0.24 to 0.45%. A likely cause is that such a code follows the worst subband, which changes faster than the band's mean power.
  The branches have only the mean's memory.

## Tests that were wrong

Cases V110, V111 and S430 took 6,000 blocks for the truth, and so 1.10% for 0.88%. The chain's allowance had hidden that. They now take 200,000
exact paths, with the same limits. V110 needs a link that truly breaks the promise, so its margin fell from 3 to 2.85 dB, where 1.16% fail. Case T814 left the BLER
curve out of a seat that hears one packet in 40,000, which moves its figure by 12%.

## What is left

- Planning has since got [faster](planning-time.md), with none of the estimators above.
- The cautious links above. A faster clock for the branches would fit one mode's memory. But all modes meet one process, so that a phone's
  layers fail together, and the sturdiest mode's memory is the safe one. So it would help only a carrier with nothing but high code rates.

## Doppler between subcarriers

Fading within a symbol leaks power from each subcarrier into the others. The model left that out ([Z1300](../bugs/Z1300-doppler-between-subcarriers.md)).
It is nothing in a stadium, but 5G Broadcast's 1.25 kHz leave one antenna at most 23 dB in a car at 65 Hz, and 12 dB in a train at 250 Hz.

| Option | Verdict |
|---|---|
| Refuse a Doppler above a share of the spacing | Not built. What it costs hangs on the seat: at 65 Hz, 0.3 dB of 12 and 1.6 dB of 20. |
| Follow the leak slot by slot | Not built. It goes with the field's slope, which is independent of its power. A packet spans many subcarriers and subframes, and so meets about the mean. |
| **Count its mean as noise** | Chosen. It is one function of the seat's SINR, so phones and planner keep their process. |

It takes the bound of Li and Cimini, which is 0.1 dB cautious at a fifth of the spacing. The line of sight has no Doppler shift, and leaks nothing.
Combining lowers the leak as it does noise, but only as far as the antennas are uncorrelated. That share is reasoned, and was not checked.
The SINR's headroom used to raise the thresholds, which is no longer the same as lowering the seats. It now lowers them.

## Details that the manual leaves out

- All modes meet the same fades. A cost under a profile moves with beta as it does with the thresholds, and a code with little parity cannot bridge the notches.
- Every figure under fading is sampled, so a certificate spends about an eighth of the allowed failures on its margin.
- One plan serves all four profiles of a group that names none, so it can need more than any one of them. The worst phone and the headroom hold under all four.
