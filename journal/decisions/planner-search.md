# The search: packets, slot order, risk and codes

## Packets per layer

Each evaluation gives every layer's exact failure, its slope, and the joint rate. A smooth model
fitted to those proposes the next allocation, and a few evaluations settle a budget. The yardstick
is a plain search that moves packets between every pair of layers
(`tests/planner/plain_search.cpp`), and takes minutes on the largest scenarios.

What went wrong on the way, each found on seeded random scenarios and none on the four examples:

- **One copula parameter for a whole promise.** A layer of 2 packets seemed to fail only along with
  the layers of 200, and was starved: 943 slots where the plain search needed 922. With a parameter
  for each layer and a better rounding of the first guess, 930. On 159 other scenarios the change
  saved 0.2% on average and 4.8% at most, and cost 1.1% at worst.
- **Tangents.** They were about half of the true slope for a layer sent in runs, and the search
  swung between 454 and 563 packets. Secants from the previous evaluation replace them.
- **More slots can be worse.** In 4 of 70 scenarios a budget up to 3 above the smallest was refused,
  since the layers interleaved less luckily there. The planner now stretches the order that worked.
- **A loose bound taken for an error.** After a failed certificate every promise's aim was corrected
  by bound over estimate, also where the estimate was near 0. A plain sparse Kestrel Arena fell back
  on a plan with 500 idle slots and 8% less bitrate.

## Slot order

Smallest budgets, and the mean and best ratio to even interleaving on these and 69 random scenarios:

| Order | kestrel-arena | same-average | Mean | Best |
|---|---|---|---|---|
| Even | 1,466 | 927 | 1 | 1 |
| Runs | 1,453 | 927 | 0.9997 | 0.989 |
| Ends, layer by layer | 1,430 | 927 | 0.9994 | 0.975 |
| Ends shared by the lower layers | 1,431 | 908 | 0.9973 | 0.950 |
| Both kinds of ends | 1,429 | 908 | 0.9971 | 0.950 |
| Ends and runs | 1,413 | 908 | 0.9971 | 0.949 |
| Ends and runs, swept twice | 1,410 | 908 | 0.9970 | 0.949 |

No order changed tight-cell, whose fades are short, or long-fades, where one group wants every layer
and each slot is taken. Ends help same-average only when both of the bursty group's layers get them,
which no search of one layer at a time finds.

Runs were a guess that held. Kestrel Arena's base layer needs 38 of about 400 packets. Spread
evenly, a phone must be out of its fade for a tenth of the segment. In runs of 19, two runs are
enough.

The first search scored a shape by the model alone, at unchanged packets. The model promised gains
from runs that turned into losses of up to 12% once the packets were balanced, and more sweeps made
it worse. A shape must now win after balancing, and then in a search for the budget.

To see what the two parameters leave, we let a hill climber swap any two slots, 4,000 times for each
smaller budget, on 38 scenarios of 19 to 128 slots. It saved one slot in two of them and none in the
rest, for up to 2 s each. We left it out; `planner-search-free-order.patch` has it.

## Risk

With 40 phones and 10 segments Kestrel Arena cannot reach 1e-4. Equal shares of risk for the groups
gave 0.12. Shares in proportion to each group's price in packets swung from one group to the next
and ended at 0.18. The same in short steps gives 0.064.

## Codes

Mean multiply-adds and bitrate on Kestrel Arena, as the choice improved:

| Choice | Multiply-adds | kbit/s |
|---|---|---|
| Dense, each source packet once | 14,573 | 3,990 |
| Codes within the room that the best dense allocation leaves | 669 | 3,985 |
| Packets moved to buy a promise room for a second copy | 340 | 3,986 |
| The cost in bitrate measured jointly, on another sample | 140 to 270 | 3,983 |

The best dense allocation sits at some promise's limit, which barred a second copy of layer 2 and
left that layer with nearly half of the decoding time. One margin for all promises was too dear,
since under the concourse's long fades a margin costs many packets. Each promise now has
its own price.

Adding up the layers' costs in bitrate overstated them about twofold: 0.225% for a true 0.12%.
Measuring the joint cost on the search's own sample erred the other way for the codes, and once let
tight-cell lose 0.26%. It also made every move of packets look like a loss, as they had been fitted
to that sample. A second sample now judges, with 2.5 standard errors to spare.

The last row is a range because the optimum is flat: other random numbers give layer 3 two copies or
three. The range turned out wider than that: see [the size of the crowd](planner-crowd-size.md).

## The rules in detail, as of 0.6.0

### Risk

A run keeps a promise if the group's share of outcomes on target is at least `promise`. With 9,000
phones and 30 segments a true rate of 99.5% never shows as 99%. With 10 phones it does so in one run
of 15, so the planner gives small groups and short runs more packets. `risk` is an estimate for the
whole run. Shed segments come off what the promise allows, and for the rest it allows for:

- chance in each phone's losses, and for a bad state that lasts through several segments;
- a few phones all drawing bad seats from a loss range;
- `shared_fades`, which fail many phones at once. A short run may then be unable to reach 1e-4, and
  `plan` says so;
- a bad stretch of a trace, which one phone may meet for much of the run;
- a bad draw of coefficients, which all phones hear. This matters for GF(2), for sparse codes on
  small layers, near zero loss, and wherever phones lose the same packets;
- the length of a trace. The risk is never below the chance that a venue which just misses the
  promise would leave a trace as good as this one, and no bitrate is spent far below that.

## Details that the manual leaves out

- `min_budget` is found to the slot with constant sizes, and otherwise to 0.25%. A free choice of modes never raises it. Alternating losses can fall in step with the slots as a trace can,
  and `plan` then names the next budget that fits. Each change that a refusal offers has been certified.
- Only slots beyond eight times the need, and beyond 4,096, stay idle. With slots to spare, the planner takes the shortest spread that serves as well.
- The seed changes a plan only through the layer sizes, and `--phones` leaves a large crowd's plan as it is.
- The risk is never below the chance that a venue which just misses the promise would have left a trace as good as the one given.
- With `shed_peaks`, a group keeps its promise if it is present for (1 − `plan_for`) / (1 − `promise`) of the run. The `guard` is 25% at the smallest budget. A part of a match can need more than the whole.
- A layer gets the fastest rows that do not raise the smallest budget, cost over 0.5% of the bitrate, or noticeably raise the risk.
- In `--seats`, `layer` is the highest that a seat reaches in `promise` of the segments, and a seat near a layer's edge may fall on either side. `seat` is the line in the group's table,
  or else the phone. The best seat has the least of a range of losses, and the worst the most.
- With `mode_trace`, the worst phone gets each mode's worst spot. A `drift_s` far below a segment is slow to plan, and `plan_for` holds as the mean over the drift.
