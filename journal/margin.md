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
The longest spread is now certified too wherever the shorter one's certificate costs video: see [S250](bugs/S250-bitrate-falls-on-a-trace.md).
A first try compared the two after settling both their prices anew, and still lost bitrate at 21 slots.
