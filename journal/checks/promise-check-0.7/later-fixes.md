# The fixes after 1033be44

Commits f559ae19 to 648e8cda. The tester is a model.

Each node was a process of the unchanged program, in a private network namespace, mostly on two busy cores. Preloaded libraries froze clocks and delayed a start. No power loss was tried.
Totals: about 80 short runs and about 100 faults, neither counted exactly. 2,208 rows were compared across upgrades, and 10,000 between copies.

| Row | Result | What was run and seen |
|---|---|---|
| B9 | held in part | A restarted host froze with its clock twice. The frozen segments were `paused`, and none was on time. Left out: decodes that are only just late. |
| B10 | held in part | Collectors were restored 4 times, 3 of them with towers and members. Each run's own directory kept its rows. Left out: power cuts. |
| B11 | held in part | Two runs of 5,000 rows were fetched while a member was away, and again after it. The copies agreed. Left out: reports in flight. |
| D6 | broken (V371) | A host that was slow to resume as the run ended gave `kept`, and a later fetch `broken`: 3 of 3 with the case, and 5 of 8 on busy cores. 4 crashes beside a just-thawed operator were all `failed`. |
| D24 | held in part | Twice, a member died just after a rebuild with 2,500 plans. The other two aired 6 runs, all `kept`. The 4 s were not timed. |
| D38 | held in part | 12 directories of 0.6.0 and 1033be44, with faults, kept their first lines and rows through an upgrade and a fetch. 13 runs of examples by 0.2.0, 0.4.0 and 0.6.0 kept their whole verdicts and exports. The earlier release then refused 11. The other two had four later runs, so had probably expired. Left out: 0.3.0, 0.5.0 and mixed nodes. |
| D128 | held | One host returned after a restore of the collectors. Its `gone` and `in_doubt` became `down`. |
| D130 | held in part | 6 runs started without one member, and named whom they waited for. Left out: other roles and `--min-hosts`. |
| D136 | held in part | Before each of those runs, `status` exited 0 in about 3 s. Left out: status 4. |
| D141 | broken (V370), since fixed | With towers restored too, a fault that struck was "not tried", 3 of 3. After 648e8cda it was "not seen through", 2 of 2. The colour was not checked. |
| D143 | held in part | A fetch into a directory of 0.6.0 on a full disk exited 4, and left its rows. With room, it worked. Left out: the waits. |
| D146 | held in part | See B10. New copies called the gap `in_doubt`. A directory with one host written off and one lost kept all 318 rows. Three rollbacks of a host left `kept` runs unchanged. Left out: a run after a restore. |
