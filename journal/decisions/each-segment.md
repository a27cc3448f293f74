# A certificate for each segment

The code before this is in `611951c`. Times are CPU seconds of one `plan` on a machine that was busy with
other work, and are good to about a fifth.

## The problem

A group is promised 99% of the segments that it was present for. A plan for the run's mean cannot promise
that ([N3](../bugs/N3-shed-peak-and-absence.md)), so each segment must keep `plan_for` by itself. The planner
claimed as much from `peak_budget` on, but had certified 14 segments and trusted its tables for the rest.
A tester found a tenth of them failing ([N10](../bugs/N10-peak-budget-sample.md)).

## The options

Only the last was built. The figures of the others are estimates from the cost of one certificate.

| Option | Why not |
|---|---|
| Certify every different segment | A match has 5,400. With four groups that is minutes for each attempt, and hours with steps or hundreds of spots. |
| Count every segment on one set of paths | Some seconds for plain fades. But the worst phase, offset and spot differ from segment to segment, and XOR rows must be decoded. |
| A wider margin on the tables | They were five times off. No margin is a bound. |
| Let the tower certify each segment as it comes | The budget must be known to be enough before the run. |
| **Send each segment in the slots of a larger one** | Chosen. The work is bounded whatever the run and the channel. |

With a dense code in the same slots, a source packet less is one more packet to spare on every path. So a
certificate for a *cover* holds for all that is no larger in any layer. It needs no knowledge of the channel.

The covers come from cutting the run's sizes in two, again and again, across the layer that wastes most slots.
A box whose corner needs more than any real segment is cut first. We had expected the corners to raise
`peak_budget` by a few percent. With that rule they raised it in none of the four cases below. Segments with
different empty layers never share a cover, since a target that is empty needs a header and not a layer.

XOR rows have no such order: the rule gives a smaller layer another weight. So promised layers are dense unless
every segment has just the packet counts of its cover. Padding a layer to its cover would keep the rows,
but changes what a plan and a header mean. It is what to try if long runs decode too slowly.

## What it costs

| Scenario | `min_budget` before | Now, and `peak_budget` in both | kbit/s before | Now | Time before | Now |
|---|---|---|---|---|---|---|
| measured-venue | 260 | 296 | 2,733 | 2,733 | 3.1 | 3.6 |
| kestrel-arena, `variation = 0.2`, 1,250 slots | 1,054 | 1,189 | 3,931 | 3,931 | 4.9 | 6.2 |
| The same with 5,400 segments | 1,041 | 1,207 | 3,913 | 3,895 | 9.2 | 6.8 |
| full-match without `shed_peaks`, 3,600 slots | 1,199 | 3,456 | | 3,998 | | 8.9 |

These are for this change alone. The long run plans sooner because no XOR rule is sought for it.

## The switch

`shed_peaks = true` plans for the mean as before, and gains the difference between the first two columns. A mean
failure of 0.5% is at most 1% of any half of the run, which is where the manual's half comes from.
