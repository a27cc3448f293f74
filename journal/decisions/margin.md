# How much of the deadline a spread may take

## The problem

The planner left the last quarter of the deadline for decoding. That was for the simulator: all the phones of a core had to
decode in it. With [cohorts](cohorts.md) the margin need only cover one phone, which takes well under a millisecond here.
So the quarter was air time paid for nothing.

| Scenario | Slots at 750 ms | At 950 ms |
|---|---|---|
| kestrel-arena | 1,022 | 965 |
| tight-cell | 725 | 716 |
| same-average | 800 | 788 |
| long-fades | 1,177 | 1,098 |
| lte-modes | 560 | 540 |
| measured-venue | 315 | 299 |
| full-match, with and without shedding | 1,199 and 3,461 | 1,159 and 3,281 |
| Football, with and without shedding | 1,387 and 2,603 | 1,373 and 2,426 |

## Options

| The margin | |
|---|---|
| Always 50 ms | A dense layer of 4,000 packets takes a server's core about that long, and a handset far longer. |
| From a phone that is timed here | Plans must be the same on every machine. |
| From the final plan's counted work | The spread decides the smallest budget, the budget the codes, and the codes the work. `min_budget` would depend on the budget that was asked for. |
| **From the sizes and the scheme alone** | Chosen. It counts a phone that loses half of the largest segment. |

That work is taken 20 times, for a handset's slower core. We have no handset to time, so the factor is an allowance. The margin stays
50 ms for every example, and for football. On its first 300 segments `scheme = "plain"` makes it 70 ms.

It never passes a quarter of the deadline, so no scenario has less spread to choose from than before. With the default scheme it counts
the shuffled code, though a layer may end up dense. `run` times a real phone, and refuses one that would outlast the margin.

## A shorter spread that the tables misjudge

On a trace, with 8 source packets and 3 phones, 19 slots carried 4.02 kbit/s at a spread of 650 ms, and 20 slots only 3.56 at 250 ms.
The longest spread is now certified too wherever the shorter one's certificate costs video: see [S250](../bugs/S250-bitrate-falls-on-a-trace.md).
A first try compared the two after settling both their prices anew, and still lost bitrate at 21 slots.

## The rules in detail, as of 0.6.0

### Spreading

A phone has `deadline_ms` after a segment's frame ends, and decodes in microseconds. So a segment's
packets may run on for `spread_ms` after its frame, in turn with those of the next. A fade then
takes a smaller share of any one segment. Each segment still owns `budget` slots, and each frame
still carries `budget`.

```
frame        |------------ n ------------|---------- n + 1 ----------|
segment n     ##-#-#-#-#-#-#-#-#-..######..#-#-#-#-#-#-#-#-#-##
              edge      head       middle         tail      edge
```

What the spread leaves of the deadline is the *margin*, in which a phone decodes. It is at least 50 ms, or a quarter
of a deadline under 200 ms. A spread is at most 100 segments.

A real phone is slower than a server. So the planner leaves 20 times the counted work of a phone that loses half of
the largest segment, if that is more than 50 ms, up to a quarter of the deadline. If you know your phones'
speed, set `spread_ms` yourself. A longer one saves slots:

| `min_budget` | kestrel-arena | tight-cell | long-fades | measured-venue | full-match | Football |
|---|---|---|---|---|---|---|
| By default, at 950 ms | 965 | 716 | 1,098 | 299 | 1,159 | 2,426 |
| With `spread_ms = 750` | 1,022 | 725 | 1,177 | 315 | 1,199 | 2,596 |

Unless you set it, the spread is the planner's longest below `peak_budget`. From there on it is
the least that serves the first two priorities and is within 0.25% of the best bitrate, in steps of a
twentieth of a segment, which widen as the spread grows. It also leaves 1.5% of the budget for faster codes if it can. `min_budget` is for your
spread or else the planner's longest; on traces and alternating losses it is also sought with none.
The spread and its edge are stored with the run's settings, so two towers cannot differ on who owns a
slot.

The order of a block's slots follows one *profile*: each layer's share of each of 32 stretches of its
time. The planner fits it, and the edge, on sampled paths of the phones that only just decode. Low
layers mostly end up with more of the two ends, since a fade that takes the whole middle most often
spares one. Where losses alternate, packets may go in pairs. Your own `packets` are spread evenly.
