# Fixed bearers for the user's budget

[Fixed bearers](carrier.md#fixed-bearers) were chosen for the smallest budget, so that the quoted MHz and the table of layers had the
same modes. We knew that this costs about 7% of the bitrate where slots are spare. A tester then met the worse side of it (Y18): without
fading, the stadium sent its base at MCS 9 and its second layer at the sturdier MCS 4. One seat in a hundred got nothing, in a carrier
with 13 times the slots that the promise needs. The planner's priorities put the bitrate before a tidy table.

## Options

| Option | For | Against |
|---|---|---|
| Forbid a layer a faster mode than one above it | One line | It cures that example alone, and may raise the smallest budget |
| Take the modes that a free split has at the user's budget | No further search | It sees one segment and one part of the run, and not the risk |
| Plan every assignment | Nothing can beat it | 64 plans for the stadium, of 2 s each |
| Carry the smallest budget's policy over into other modes | No second search for a budget | The plan would differ from the one that `coding.mode` gives, so a user could still beat it by typing the same modes |
| **Rank assignments by one set of tables, and plan the best as if the user had typed them** | Caps, events, shedding and best effort need no code of their own | One more plan, and up to three if the tables err |

Only the last was built. The tables judge an assignment by settling the prices with every layer held to its mode. The search steps to
the best neighbour: one layer in any other mode, two layers in neighbouring modes, or all in one. Where the risk is above 1e-4, it
first looks for modes that lower that. A rival replaces the plan only if its own certificate and prediction beat it.

Every smallest budget that is reported is still that of the leanest modes, so it does not depend on `budget`. `plan` names those modes
where they differ, and `--set budget=` shows their plan. That answers the old objection.

Two older rules fell away. Layers that nobody is promised had taken the modes that suit the whole carrier, whatever the budget, and
with planned events those of the longest part (T810). Both are now special cases of the search.

## Results

Case Y18 plans a generated scenario in every assignment of three modes to two or three layers. It has LTE and radios of the user's,
fading, bursts, varying sizes, shedding, caps, renditions and planned events, at 1.1 to 4 times the smallest budget. In 48 seeds no
assignment had 1% more bitrate or a third of the risk. Some of those seeds have free bearers, whose search did not change.

| Stadium | Modes before | kbit/s | Modes now | kbit/s |
|---|---|---|---|---|
| Without fading | 9, 4, 9 | 1,980 | 4, 4, 9 | 1,989 |
| At 2 Hz | 4, 9, 14 | 1,762 | 4, 9, 14 | 1,762 |

The search is local and the tables only estimate, so this is no proof. The rows `one-stream` and `equal-overhead` of `--compare` keep
the modes of their own smallest budgets.
