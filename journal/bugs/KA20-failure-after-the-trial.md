# KA20: A failure between a run's trial and its air time costs two runs

Status: open
Found by: a model's reading of the journal and the manual of c1d3c1c7.

## What is mended

A tower's trial read only the first 100 segments of the video, while the run could not start without all those within `plan_ahead`.
It now reads them all, which costs one more reading of those files. `TowersTrial.ReadsEveryFileThatIsDueBeforeAirTime` checks it.

## What remains

More nodes than a run can spare may fail between its [trial](../decisions/taking-the-air.md) and air time. `run` then exits with status 4, and the old run has ended.
Case KA20 of `tests/cases` shows it, and is expected to fail.

No order of steps closes that window. Some message ends the old run, and a node may die just after its last word before that. `run` must then refuse, or air with fewer nodes than it was
told to need. Nodes that hold two runs at once would shorten the window, and that was not built.

`stop` also fails if two collectors are dead and a fault holds the store down. That is as the manual says: [lifting the fault](../decisions/lifted-faults.md) without their record could give a false `kept`.
