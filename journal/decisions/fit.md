# Fitting a channel model to a trace

The usual fit sets the burst to the trace's mean run of losses. It is unsafe: stray single losses
pull the mean down, while the long fades decide the budget. The question was what to fit instead.

## Method

Four true channels, each recorded 20 times at three lengths, one packet every 0.4 ms. Each
recording was fitted, a layer of 250 packets was planned for 99.5% on the fitted model (ideal code,
spread over 2,500 slots), and that plan was judged on the true channel. The program, with its
Baum-Welch, is in `fit-baum-welch.patch`.

- leaky: Gilbert-Elliott with p = 0.002, r = 0.004, losing 5% when good and 50% when bad.
- fades: 20% loss in total fades of 60 ms.
- two scales: 15% in bursts of 3 ms, and on top of them 3% in fades of 150 ms.
- independent: 20%.

Each cell has the median packets planned, and how many of the 20 plans broke a promise of 99%.

| Channel (true need) | Trace | Mean run | Baum-Welch | Tail, as shipped |
|---|---|---|---|---|
| leaky (427) | 3 s | 334, 20 | 417, 9 | 486, 1 |
| | 30 s | 337, 20 | 430, 0 | 491, 0 |
| | 400 s | 337, 20 | 428, 0 | 469, 0 |
| fades (588) | 3 s | 570, 8 | 549, 10 | 764, 1 |
| | 30 s | 604, 2 | 606, 2 | 823, 0 |
| | 400 s | 591, 0 | 591, 0 | 683, 0 |
| two scales (603) | 3 s | 339, 20 | 339, 20 | 375, 15 |
| | 30 s | 339, 20 | 340, 20 | 508, 11 |
| | 400 s | 338, 20 | 338, 20 | 719, 0 |
| independent (337) | 3 s | 337, 3 | 337, 3 | 338, 0 |
| | 30 s | 336, 0 | 336, 0 | 340, 0 |
| | 400 s | 337, 0 | 337, 0 | 339, 0 |

## The choice

Baum-Welch is the tightest where the truth is a two-state chain, and with only the first two
channels it looked like the winner. On two scales it explains the many short bursts and ignores the
rare fades, and its plans fail about one segment in ten, however long the trace. Fast fading on top
of shadowing is what radio channels do. Its result is also per slot, so it would hold for one budget
only.

So the fit matches what a plan has to survive, the worst losses of a segment, and prints `loss` and
`burst_ms`. It pays 10% to 19% more packets than the truth needs on a long bursty trace. The replay
is there for those who have such a trace and want the tight answer.

Below 300 segments no method was safe on two scales, because the trace often holds no long fade.
That agrees with the rule of three, which is what the warning uses.

## What went wrong on the way

1. The first version matched the replay's quantile and variance with no margin. On the 3 s traces
   of leaky and fades, 11 and 10 of 20 plans broke the promise. Allowing for the variance's own
   sampling error brought both to 1.
2. A test compared the model's and the truth's failure rates at 1.9%, and failed. The fit promises
   nothing at that level, since the tails have different shapes. The test now plans on the model,
   and judges that plan on the truth.
3. With the real planner and segments of 250 ms, the model of the example walk asked for 72 slots
   where the replay needed 77, and its plans kept only 99.26% to 99.45% on the trace. The guess was
   that the planner's packing of the segment's ends was to blame. A probe with packets at both ends
   changed none of those figures, and was taken out.
4. Matching the model's worst 0.5% to the replay's worst 0.25% did: 81 slots, and 99.52% or more in
   all 12 plans with segments of 250 ms to 1 s. It also took two scales at 400 s from 3 broken plans
   to none. With segments of 100 ms the model now loses whole segments too often for any budget,
   which `fit` reports as a disagreement.

## Computing instead of sampling

Release 0.2.0 sampled 40,000 segments for each model that it tried. A misread trace of 7,000
rows needed many tries, and took 4.2 s. The count of a two-state chain's losses has an exact recurrence, quadratic
in the packets, and its variance a closed form that rules most models out first. The replay's counts
come from a window that slides along the trace. A trace of 7,000 rows with fades fell from 0.46 s to
0.02 s.

On eight traces of 60 ms fades, the two ways gave the same burst five times, and the exact one was
one step of 8% shorter three times. They ranged from 64 to 81 ms, so a test that wanted at most 75
from one trace had passed by its seed. It now judges seven.

The fit still looks at one `segment_ms`, though a block may now spread over several. Twelve traces of
600 s, from three channels with fades on one or two scales, were planned with no spread, the default,
and a deadline of 4 s. The model asked for more slots than the replay in all 36 plans, by 1% to 24% at
the longest deadline.

## Blocks longer than a segment

Once spreading was the default, an old test failed: with segments of 250 ms the model needed 56 slots,
and the replay 57. The fit had matched the trace only over 250 ms, while the plan spread over 1,000 ms,
where the walk's slower fades show. The model must now pass at lengths 1.4 times apart, up to the
longest spread; with only three lengths, a longer deadline could give a milder model. The example's `burst_ms` went from 61.3 to 83.7 at 250 ms, and from 77.5 to 90.4 at 1,000 ms.

A block near the trace's own length only measures its loop, and gave bursts of 3.5 s. So a block is at
most an eighth of the trace.

## Small layers

A tester found a model whose plan for 15 packets broke on its trace. The test of quantiles forgives the model one packet, and
so it says nothing where one packet is the whole repair. Small layers are now compared by how often each count is exceeded.
[L59](../bugs/L59-fit-and-small-layers.md) has the figures.

## The rules in detail, as of 0.6.0

### Fitting a model to a trace

```sh
layercast fit examples/measured-venue/walk.txt --format 1-is-lost --interval-ms 20
```

`fit` prints `loss` and `burst_ms`, and all of its output can be pasted into a group. Its comments show the
model's losses beside those of the trace's own replay. Each of a trace's keys is an option, as in `--column
sent=tx,received=rx`, `--where status=ok`, `--skips time`, `--wrap-bits 12`, `--totals` and `--totals=false`.
The replay line has the path as you gave it, and a scenario reads that from its own folder. `--json` prints
one object. Give `--segment-ms`, `--deadline-ms` and `--promise` (0.9 to 0.9999) if your scenario's differ
from the defaults.

For counts, `fit` gives the range of the longest outage and of `burst_ms`: from losses that were spread evenly over their
rows, to losses that came together. The model is for the second. In the JSON, `if_scattered` has the first.

Several files are spots. The one model must then pass for each of them, at the highest mean loss of
any. In the JSON, `spots` lists them all and `trace` is the one that loses most.

The fitted `burst_ms` is not the trace's mean outage, which stray single losses make far too short.
It is the shortest burst, at the trace's mean loss, that passes two tests, at several
[spreads](margin.md#spreading) from none to the longest:

1. For 50, 250 and 2,000 packets spread over a segment, the model's worst 0.5% of segments lose as
   much as the replay's worst 0.25%, and its worst 1% as much as the replay's. For 6 to 48 packets, it loses too many at least half
   as often as the replay, wherever that is near 1%. These shares follow from the promise, here 99%.
2. The model's losses vary as much as the trace's, with an allowance that grows as the trace
   shrinks.

So the model asks for more budget than the replay, most of all from a short trace. Where the trace is long enough,
`loss` is then raised by up to 0.1, until the test of 6 to 48 packets holds for the replay's worst phone too.
No fit can see fades that the trace was too short to catch. `fit` warns when the trace is too
short, and when model and replay disagree: one outage stands apart, `loss` had to be raised, the losses come
in a rhythm, the model loses whole segments, or the two differ by over a tenth of a segment's packets. With a
long trace, prefer the replay then. Its line is the last that `fit` prints.
