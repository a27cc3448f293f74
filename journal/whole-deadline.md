# The whole deadline, without early ends

## The problem

A spread of 950 ms in place of 750 takes Kestrel Arena from 1,022 slots to 964, long-fades from 1,177
to 1,098, same-average from 800 to 789, the tight cell from 725 to 716, and football from 1,386 to
1,373. At one budget it is worth more still: Kestrel Arena's mean bitrate at 1,028 slots goes from 3,574 to
3,786 kbit/s. Air time comes first, so it should be the default.

But it leaves 50 ms after a block's last slot, where there were 250. The figure below is sizing's: the cores
that a million phones need so that all work is done between its last slot's arrival and the deadline. On
a busy Zen 4, a phone took about 22 µs, so 22 is the floor.

| Cores for a million phones | At 750 ms | At 950 ms |
|---|---|---|
| Kestrel Arena, 1,028 slots | 29 | 142 |
| Kestrel Arena, 990 slots | | 159 |
| Tight cell, 0.5% above its smallest | | 305 |
| Same average, the same | | 350 |

## Where the late work came from

We had expected the top layer, which holds half of the bytes, and meant to end it early. In fact a third to
a half of all work waited for the very last slot for another reason. A phone decoded early only if it could
peel. Near the smallest budget rows are heavy and few can, and a phone that waited for its base held up its
three other layers. Only 1 or 2% lacked the rank 100 ms before the end.

So phones now [hurry](early-decoding.md) as the deadline nears. That took Kestrel Arena at 990 slots from 165 cores to 50.

## Early ends

[The trial](whole-deadline-early-ends.patch) empties the profile's last cells for a layer, and lets the others fill
them. Mean kbit/s with dense codes, by where the third and fourth layers end:

| Ends, ms | Kestrel, 990 slots | Kestrel, 1,100 | Tight cell, 730 | Same average, 800 | Long fades, 1,130 |
|---|---|---|---|---|---|
| 950, 950 | 3,639 | 3,905 | 3,266 | 3,831 | 3,986 |
| 950, 850 | -0.56% | -0.22% | -0.40% | -0.73% | 0 |
| 950, 750 | -1.6% | -0.58% | -1.0% | -1.5% | 0 |
| 950, 600 | -2.9% | -1.1% | -2.0% | | 0 |
| 750, 500 | -4.9% | -2.3% | -6.8% | | 0 |

Where a cell is empty, or 0, the planner may have fallen back to the order without ends, which we did not check.
The profile was not fitted again to the ends.

With hurrying phones, ends at 912 and 738 ms took 990 slots from 50 cores to 39. Reaching 25 would need the top
layer to end near 500 ms.

## The choice

Lateness is the planner's last priority, and may cost 0.25% of the bitrate. That buys less than 100 ms of one layer,
and nothing that a user would notice. The prototype had measured early ends by the smallest budget alone, where
they cost 1.2%. But the crowd's bitrate comes from phones in worse seats than a layer's promise covers, and those
have long fades and gain from every millisecond.

So the default is the longest spread with no early ends. Whoever needs the largest crowd sets a shorter
`spread_ms`, which trades slots for phones in the open.

## Football's last 13 slots

The goal was 1,360. The longer spread gains only 1% there, because the budget is set by about twenty peaks. In
each, the three lower groups sit at the guard of 25%, where the mean loss decides and the length of fades hardly does.
By the tables, with the failures of the top group over what it is allowed:

| Slots | 1,380 | 1,370 | 1,360 | 1,350 | 1,330 |
|---|---|---|---|---|---|
| Guard of 25% | 0.95 | 1.02 | 1.09 | 1.19 | 1.40 |
| No guard | 0.76 | 0.78 | 0.84 | 0.86 | 0.96 |

So the guard is the limit in the way. We kept it, since without it a peak can take a group's base layer.
