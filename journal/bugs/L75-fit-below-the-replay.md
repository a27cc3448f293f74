# L75: `fit`'s model may ask for less budget than the replay, with no warning

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

For 400 s of independent loss and layers of 2 to 8 packets, the model asked for 11 slots where the replay needs 14, 7
for 10, and 13 for 15. On the trace, the worst phone then had 97.7% to 98.7%, although the group's mean stayed above
99.5%. The model asked for less in about half of 64 random fits, and in none of 33 with 0.4.0.

## Cause

Since N7, a replay is planned for its worst offset. `fit` still compares shares of all segments, which is the mean over
offsets.

## Fix

For 6 to 48 packets, the model must also exceed each count at least half as often as the replay's worst offset does, wherever that offset would break the promise.
`loss` rises until it does, by at most 0.1. If that is not enough, `fit` says so. Counts have no true offsets, and a trace that is too short has its own warning.

Longer bursts were the other way, and were not built. A small layer's packets lie 200 ms apart, so by our estimate they would have doubled a large layer's budget.

These are 32 random traces, half of them bursty, with layers of 2 to 15 packets and 300 segments. The second row has N40's fix too.

| | The model asks less | The lowest worst phone on the trace | Worst phones below 99% |
|---|---|---|---|
| 5ec6ec6 | 20 | 97.7% | 8 |
| Now | 0 | 99.46% | 0 |

At first the likeness of model and replay was judged after the rise. The example walk then got a warning for the margin alone, so it is judged before.

## Cost

On the same models a layer of 250 packets needs 0% to 11% more slots, most at 30% of independent loss. The example walk's `loss` went from 0.0856 to 0.107.
Which offset is worst depends on each plan's slots, so the margin is no proof.

## Test

`tests/cases`, case L75, and `Fit.KeepsThePromiseOfASmallLayerAtEveryOffsetOfTheTrace`.
The rest was [V118](V118-fit-for-the-smallest-layers.md).
