# Z800: Lesser faults of the pages

Status: fixed
Found by: a model's review of 491e7f72.

| Fault | Fix | Test in `tests/cli` |
|---|---|---|
| The report said how many seats keep a layer, but not from which SINR. | It gives the weakest such seat's. Groups fade differently, so it may be a range. | `test_carrier.py` |
| Unicast flattened all other rivals of a sweep. | A click on a name hides that series in all plots and exports, and the axis follows. The rivals' budgets start on a logarithmic scale. | `test_sweep_page.py` |
| A refresh lost the chosen plot. | All choices are in the address after `#`, so a link keeps them too. Local storage would be shared by all sweeps on a disk. | The same |
| The menu had bare names, such as `globals`. | Each has a title, and the test fails if a new field lacks one. | The same |
| The timeline did not mark moves. | One bar for all who go to one place at one time. A bar for each stream would be five for `three-cameras.toml`, which is too many to name. | `test_report_page.py` |
| The strip of slots named no stream. | Each stream has a row. | The same |
| With much absence, the live page said "the verdict says nothing of those". | It speaks of the figures so far. | The same |
| A page that had lost its run advised `layercast report DIR`. | It names the report, and the command with the real directory. So does every other command on the page. | `test_live_page.py`, `test_report_page.py` |
| "That is stands, at 99.97%". | "The group “stands” reached 99.97%". | `test_report_page.py` |
| The terms lacked SINR and FEC overhead. | Added. | The same |

Only the live server tells the page its directory. A report on disk takes it from its own address, so it stays right when the run is moved, and
a report that is sent to somebody holds no path.
