# The last check of 0.5

Four testers, who are models, checked [a list of 96 promises](final-check/promises.md), the manual's limits and the earlier bugs from outside. All ran on one busy machine.

**The fixes after the commits below were not put through these checks again.** They have their own tests. Among them are changes to the readers of tables, to the rules
of absence, to the confirmation of deadlines and to sizing. The check of the cluster includes the fixes of J102, J300 and J340 to J346, and the other three include none.

| Part | Commit | Result |
|---|---|---|
| [The cluster under load](final-check/cluster.md) | 090c6ef | Of 68 rows, 62 held, C50 broke 5, and 1 was not checked. No run was falsely `kept`. |
| [The planner, files, library and pages](final-check/planner-and-files.md) | bcdc1d6 | Four promises were broken, all on traces and tables. |
| [Installing, upgrading, backups and limits](final-check/operations.md) | bcdc1d6 | Three new bugs, of which O61 gave a false `kept`. Earlier releases' data opened whole. |
| [The testers' original scripts](final-check/original-scripts.md) | bcdc1d6 | None of 158 showed that a fixed bug was still there. |

## What became of the finds

| Bugs | Broke | Now |
|---|---|---|
| [O61](../bugs/O61-restored-collectors-prove-a-gap.md) | A restored host's gap was `down`, and the run falsely `kept` | Fixed, but for [J301](../bugs/J301-restored-with-the-towers.md) |
| [L70](../bugs/L70-where-takes-losses-away.md), [L71](../bugs/L71-rows-out-of-order.md), [L76](../bugs/L76-row-names-and-cut-sizes.md), [L78](../bugs/L78-empty-cells-vanish.md), [L79](../bugs/L79-loss-marker-passes.md) | D47: files were misread | Fixed |
| [L73](../bugs/L73-times-against-the-interval.md) | D47 | One of three kinds is fixed |
| [L72](../bugs/L72-counts-at-a-changing-rate.md), [L74](../bugs/L74-counts-marked-as-dead.md), and L77, which is [J255](../bugs/J255-scattered-rows-pass.md) | D47; L72 also D74 | Open |
| [L75](../bugs/L75-fit-below-the-replay.md) | D74: `fit`'s model asks for too little | Open |
| [N40](../bugs/N40-larger-budgets-refused.md), [N41](../bugs/N41-refused-beside-its-proof.md) | D41 and D70: false refusals on traces | Open |
| [C50](../bugs/C50-restart-on-a-lossy-network.md) | B6, D7, D12, D25 and D29: a false `incomplete` on a lossy network | Open |
| [O60](../bugs/O60-two-machine-back-end.md) | D10: a back end of two machines needs the operator | Open. A fix gave a false `kept`, and was dropped. |
| [O62](../bugs/O62-lossy-store-without-the-options.md) | D29, with a short `plan_ahead` | Open |

Two more testers then had about ten minutes each with the fixes, at 4ffd2c2. They found eight bugs, of which the fixes had caused seven, and a lead that became B346. B320, B340 to B342, B344 and B345
are fixed, and nobody independent has tried those mends. B321, B343 and B346 are open.

Release 0.4.0 did not have N40, N41, L75, C50 or O60, so there this release is weaker.
