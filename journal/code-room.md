# Room for codes near the smallest budget

## The problem

XOR rows fail a little more often than dense ones. At the smallest budget every promise is within a packet of its
limit, and one packet of 1,000 bytes is worth 0.2 to 0.4% of the bitrate, which is all that a code may cost.

The first search (611951c) gave all harm one price, certified, let the certificate move packets, and tripled one
caution for all layers whenever that failed or cost too much. It had cliffs, on which a phone costs two to
five times as much:

| Case | What happened |
|---|---|
| Kestrel Arena, 2,500 slots, at a spread of 100 ms | All four layers dense, 78 µs for 17. The tolerance had been raised 2.5 times on a noisy sample, and came down only if no packet had moved. |
| Kestrel Arena, 200-byte packets, 25 slots to spare | The base dense. Four attempts lost 0.24 to 0.59% to packets that the corrections had moved. |
| Kestrel Arena at exactly 964 slots | Three layers dense, since the base's lack of slack raised every layer's caution. |

## Options

Nanoseconds for the mean phone by the cost model, at 0.5% above the smallest budget unless a budget is given.

| Search | Kestrel, 964 | Kestrel | Kestrel, 200 bytes | Tight cell, 200 bytes | Tight cell, 1,400 bytes | Kestrel, 2,500 |
|---|---|---|---|---|---|---|
| One price, and packets that move after each certificate | 31,600 | 17,000 | 40,000 | 28,300 | 20,700 | 71,700 |
| A room for each promise, and all aims lowered alike | 31,600 | 16,500 | 86,600 | 66,600 | 19,700 | 9,900 |
| Packets bought one by one, for 0.13% of the bitrate | 31,600 | 16,500 | 169,400 | 29,100 | 19,700 | 9,800 |
| The same, with a less noisy certificate | 16,200 | 16,200 | 169,400 | 75,000 | 15,500 | 9,800 |
| **Up to 0.2% for the first 3% of room** | 16,200 | 16,200 | 29,800 | 28,900 | 15,500 | 9,800 |

Our wrong guess was that the harm decided. It was mostly the certificate's doubt. One decoded failure weighed 4% of a
promise's limit, so a look passed if it saw none and failed if it saw one, whatever the rules were. More caution
only drew another ticket. [Counting failures without decoding](planner-evaluators.md) cured that.

## Cliffs that were left

Over 84 plans (four crowds, packets of 500 to 1,400 bytes, and seven budgets up to 5% above the smallest), 12 still had a
dense layer, and the worst cost 21 times its neighbour. Caution multiplied a harm that was often measured as 0, or as one
event. So it either changed nothing or jumped to dense rows. Dense rows were also priced with GFNI and XOR rows without,
which flattered them three times. With both priced without:

| Answer to a missed target | Mean µs by the model | Worst | Plans with a dense layer |
|---|---|---|---|
| Four times the caution | 23.0 | 538 | 12 |
| The same, with rows of up to 11 unknowns | 21.4 | 156 | 12 |
| Rows two steps heavier | 19.3 | 39 | 2 |
| **Rows one step heavier** | 18.9 | 34 | 2 |

## The choice

- Packets move once, before any rule is chosen, by the tables. Their cost is then known and not sampled.
- Each promise has its own room and its own price, so one without slack burdens only the layers that it needs.
- A missed target makes the rows of the layers below it heavier, the lowest target first. Only when the heaviest have failed
  does a layer go dense.

Where sizes vary, the first rules are certified without a plain certificate before them, which spares one pass over the
match. At exactly `min_budget` that can fail, since the tables' prices have nowhere to move. Football at 750 ms and
Kestrel Arena with `variation = 0.2` were then sent all dense. They now certify the plain codes first, and then the rules
with four times the paths, which halves the doubt and so makes room for the harm.

Kestrel Arena's base stays dense at exactly 964 slots. Its exact failure in 169 packets is 0.00500.
