# One priced cost, one profile, one certificate

This replaces the searches of [the planner's rewrite](planner-rewrite.md), whose code is in
`a291424`. Times are CPU seconds on one core of a Zen 4 that was busy with other work, unless said
otherwise. "Football" is 2,984 seconds of a real live ladder on Kestrel Arena's crowd.

## The problem

0.3.0 kept `plan_for` in every segment, so football's one largest second set its budget: 2,598 slots,
where constant sizes of the same mean need 1,023. Each segment took a search and a certificate of its
own, 55 to 250 ms. And `risk` was that of a run of nothing but the dearest segment, which printed 1
for runs that were kept.

## What we chose

A price for each promise, fixed for the run, and in each segment the least of one cost
([the rules](#peaks)). The first version that ran gave 1,388 for football and 1,022
for constant sizes. Nearly all the work after that went into small plans, rough channels and time.

Four things differ from the design that we set out with.

**Tables are filled when asked for.** We had meant to fill 15 values of N in advance. With 256 groups,
16 layers and 16 modes that is hours, and a run of constant sizes looks at five. A column now holds
every K for one N, and is made on first use. Every N below 32 has its own, which small layers need.
Above that, four to a doubling and two to a doubling gave untuned budgets within 0.2% of each other
on average. Two, with floats in the recursion, took `plan` of 5,400 segments from 7.7 to 5.1 s.

**Each layer has its own overlap.** One p for a phone had starved small layers in 0.2.0
([search](planner-search.md)), since they fail more by themselves. So layers are joined one at a time,
the largest first, each with a p of its own. With one target for all groups the budgets average 1.0003
of 0.3.0's.

**Prices need limits beside them where there is one plan.** Whole packets make the failure jump by up
to 25% a slot, so some allocations that keep every promise are the best at no prices at all. A steady
run's segment is therefore split by prices first, and then within a penalty at the limits. The guard
and `peak_budget` use the same penalty, so it cost no further idea.

**The edge stays a number.** The design has the profile's columns decide who owns a slot. That would
have changed the stored settings and the timeline, while the old rule had to stay for stored runs. The
edge instead moves by the profile's own values, in the same rounds. We did not build the other.

Best effort keeps 0.3.0's objective, the bytes up to each phone's target, as other weights in the same
cost. We did not build prices capped at 3: a prototype of that had left two groups under the 99% that
0.3.0 kept.

## What each old search had bought

| Search of 0.3.0 | It bought | Now |
|---|---|---|
| Size classes, split like a k-d tree | A certificate for every segment, at the largest one's budget | `peak_budget`: 2,605 for football, against 2,598 |
| Descent on fitted models, in trust regions | Packets to the slot, in 26 to 60 ms | Moves on tables, in 0.1 ms. The same budgets, below |
| The first guess | A start, and which promises bind | Rates from the tables, and a screening sample |
| Pattern search over ends, tiers and going by time | 1.36% on average, 10% at most, with the edge | The profile |
| Runs | 0.5% for Kestrel Arena in its own frame, and nothing elsewhere | Gone: 1,424 against 1,417. Pairs stay for losses that alternate |
| The best top layer, and modes for bitrate | Whether an optional layer is sent | Each segment tries each top, and its neighbouring modes |
| Risk curves in the objective | A share of the risk for each group by its price | Lower aims, shared by price |
| Dithers | Gaps between budgets on traces | The same, between certificates |
| Marginal paths and a climb for each layer's code, in each segment | 10 to 50 times less decoding | One rule for the run |
| The least spread | Time to decode | The same, by the tables |

## Against 0.3.0 with constant sizes

Thirty seeded scenarios of each kind from `untuned_scenario`, less the two or three largest. Each cell
is the mean ratio to 0.3.0, and then the worst where that is off by over 0.5%.

| Kind | Smallest budget | Bitrate 0.5% above it | Bitrate 25% above | Best effort's bitrate at 70% |
|---|---|---|---|---|
| As drawn | 1.0003, 1.007 | 0.9996, 0.992 | 1.0001 | 1.003 |
| One target for all | 1.0003, 1.006 | 1.0001 | 1.0000 | 1.000 |
| `spread_ms = 0` | 0.9990, 1.014 | 1.0004 | 0.9999 | 1.005 |
| Three to five modes | 0.9995, 1.006 | 1.0023, 0.990 | 1.0002 | 1.153 |

Five budgets of 115 rose by over 0.5%: four by one slot in a plan of 70 to 190, and one with modes by
13 in 2,267. Best effort's bitrate fell by 2% nowhere. In three scenarios the share of phones on target
did, by 3 to 20 points, where two top layers are nearly tied and the other one won.

## What went wrong on the way

- **A cell judged by all its slots.** A path that only just decodes has had bad luck with the layer's
  own slots, so other layers' slots flatter a cell. Only its own count now. Together with storing the
  densities that a layer really gets, that took the tables' error for pitch-side from 50% to 1%.
- **Ranking profiles by less than a slot.** We stretched the budget by the failure to the power 0.1.
  In the tight cell one packet moves the failure by 22%, so 727 slots passed for 715, and won.
  Profiles are now ranked by whole budgets, and then by failure.
- **`peak_budget` was false with faster codes.** An audit found segments at 0.052 where 0.02 was
  allowed: the codes were certified on the run's mean alone. A segment with no room now keeps dense
  rows, and fourteen segments are certified one by one.
- **Peaks in step with a trace.** With an outage every 4 s and a peak every 100 s, the bound said
  99.72% and 113 of 500 real phones got 99.0%. We had taken sizes and the place in the trace as
  independent, but a phone keeps its offset. The worst frame now stands for all.
- **Correcting hazards for a promise that is mostly shed.** Pitch-side's failures in football lie in
  twenty segments that fail 20% to 100% of the time, which no factor on a hazard moves. Six
  certificates in a row failed by about 1%. A missed promise now gets a lower aim, and two do.
- **Codes judged by two certificates.** Near the smallest budget of a match, 1.5% of noise in a
  calibration is worth more bitrate than a code may cost, so every code was refused and the match was
  sent dense, at ten times the work. Among many segments a code's harm is now taken from paired paths.
- **Worst offsets left out of calibration.** That saved time on steps, and cost a looped trace 250
  slots where 179 do, since each budget began again from tables that were 12 times too hopeful.
- **Lost causes came back.** Screening for promises that bind added the groups that best effort had
  just set aside, and the bitrate fell by up to 99%. The survey against 0.3.0 caught it.
- **A group that hears nothing** made every table run up to the largest budget: 150 s for three packets.

## What it cost

The planner did not shrink. What stayed, the exact certificate with its phases and offsets, the risk
and the samplers, is 4,300 lines and the reports 1,200. The searches that went had 3,700 lines, and
tables, prices, profile and the run's certificate have 4,400. To come under 7,000, the exact
certificate and the exact predictions would have to give way to the sampled ones. That would take
about 1,000 lines, and cost constant sizes their `exact` and a slot or two.

A small scenario takes 0.1 to 0.3 s where it took 0.01 to 0.1, most of it in fitting overlaps and a
profile that make no difference there.

## The rules in detail, as of 0.6.0

### Reading a plan

Shares, bitrates and risk are those of the whole run. The table of layers is one segment's: the
neediest, or that of `--segment`. [Commands](../../docs/commands.md#plan) lists the fields of `--json`.

- `limiting_group` is the group whose promise costs most slots at the margin. Usually several
  groups are at their limit together.
- `headroom` is the `loss`, for all of a group's phones, or the `burst_ms` at which this plan would
  first let the group's share fall to `promise`. Try it with `simulate --freeze --set`. For
  `gilbert_elliott` they are the mean loss and the mean stay in the state that loses more, by changing `p` and `r`.
  It reads `none will do` where something else keeps the group below `promise`, such as its `mode_loss` or a layer that is not sent.
- `video_headroom` is the same for a factor on all sizes, to about 1%. It is for this plan's prices: a
  scenario of that size is planned anew, and may be refused.
- With `--freeze` or `--assume-independent`, everything but `with_bursts` and the headrooms is for
  the channels that the planner was told of. A run's `predicted` is always for the true ones.
- Slots beyond eight times the need, and beyond 4,096, stay idle, unless a live sender
  meets a larger segment than the scenario has.
- The kbit/s on air are those of the packets sent, each in its own mode and with its header. With several modes
  they belong to a plan and not to a budget, so budgets are given in slots alone.
- A group with a `target_layer` of 0 has a bitrate, and no chance of a target.
- Every figure leaves out the scenario's events, and `plan` says so if it has any.

| Mark | Meaning |
|---|---|
| `exact` | Computed by recursion, or no offset of a trace fails. A mean over a range of losses is a numerical integral of exact values. |
| `bound` | The truth is no worse, by proof or with 99.9% confidence. A bound is only made as tight as the promise needs. A recursion under the shuffled code's law is one too. |
| `sampled` | An estimate that may err either way. No promise rests on one. |

### Peaks

Real video peaks at two to five times its mean. No plan can know which segments a group will be present
for, so by default each segment keeps `plan_for` by itself, and `min_budget` is `peak_budget`.
An encoder that obeys a [cap](../../docs/model.md#peaks) lowers both, and leaves the promise as it is.

`shed_peaks = true` asks only for the mean over the run, which takes [far fewer slots](one-search.md#figures). But an
absence can take the quiet segments away and leave the peaks. The promise then holds for a group that is
present for at least (1 - `plan_for`) / (1 - `promise`) of the run, which is half of it by default. At just
that share it may have no margin for bad luck. With `protect = "group"` it takes the whole run.

Either way, each promise has one *price* for a failure, fixed for the run, and a segment's plan is the
least of one cost:

```
sum of price x the worst phone's failure   +   the share of the crowd's bitrate that is missed
```

That depends only on the segment's own sizes and on numbers that are stored with the run. So two
towers propose the same plan, and a live sender can plan sizes that nobody foresaw. With `shed_peaks`,
a large segment fails more often than a small one, and a rare peak *sheds* its top layers. A shed target counts
against its group's promise.

Prices alone would give up one group's base in a peak to keep the others' top layers. So a layer is
sent only while every lower target's worst phone fails at most the `guard` in that segment. The
guard is an estimate, and ignores groups that shedding cannot save.

| Budget, with `shed_peaks` | Targets shed | Guard |
|---|---|---|
| `min_budget` | As many as the promise can bear | 25% |
| Above it | Fewer | Stricter, ever faster, unless that would shed more than a smaller budget does |
| From `peak_budget` | None: each segment keeps `plan_for` by itself | What `plan_for` leaves |

From `peak_budget` on, every segment has a certificate. A run with over 64 different sets of packet counts
is cut into 64 *covers*, or as few as 16 with many groups or spots, and into more where those would raise
the budget. A segment is sent in the slots
of its cover, which is no smaller in any layer, and the cover is certified.
With constant sizes `peak_budget` equals `min_budget`, and `shed_peaks` changes nothing.

The budget is for the sizes given. Half of a match does not predict the other half, and a part of a
match can need more than the whole.
