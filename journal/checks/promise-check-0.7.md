# The promises of 0.7, under faults

Three models that wrote none of the code checked [173 promises](promise-check-0.7/promises.md) on the programs of 1033be44. Each had an hour, and a checker of its own.
Their pages say what was run for each row: [the core](promise-check-0.7/core.md), [operations](promise-check-0.7/operations.md), and
[the planner and files](promise-check-0.7/planner-and-files.md).

| Rows | Result |
|---|---|
| 102 | Held |
| 57 | Held as far as they were checked |
| 11 | Broken |
| 3 | Not checked: B16 needs 1,000 machines, B19 was only read, and D153 runs the suites on few cores. |

The core's record has 108 runs, 1,552 faults and 50 million outcomes. Nineteen runs had the full advised crowd.
None gave a false layer or a second plan, counted a late decode, doubled a row or lost an acknowledged report.

| Bug | Broke | Now |
|---|---|---|
| V300: handshakes make a crowded core miss | B6, D4, D25 | Open, after three attempts |
| V301: slow handshakes pass for a cut | D5, D8 | Open, after two attempts |
| V310: silent callers fill etcd | D136, D148 | Open, after one attempt |
| V311: an earlier release's dropped plans | D59 | Fixed |
| V312: an earlier release judges a mixed directory | D58 | Fixed in ab6e7c8a |
| V313: an offer leads to a second refusal | D145 | Fixed in ab6e7c8a |
| V320: a name with a blank shifts a column | D47 | Fixed for aligned tables in 608dc9c5. The rest is V365, which is open. |

A fourth model [checked again](promise-check-0.7/later-fixes.md) the rows that the cluster's fixes up to 648e8cda touch. It found V370 and V371, a false `kept`.
A fifth tried the fixes of files and the planner, and found four regressions, V321 to V324. All six are fixed.
The attempt at V180, which that page has as holding, gave a false `kept` in two older cases and was undone.
No tester tried the fixes of V371, V313 and V321 to V324.
