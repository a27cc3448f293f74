# KA20: A failure between a run's trial and its air time costs two runs

Status: open, with no case
Found by: a model's reading of the journal and the manual of c1d3c1c7.

## What is mended

A tower's trial read only the first 100 segments of the video, while the run could not start without all those within `plan_ahead`.
It now reads them all, which costs one more reading of those files. `TowersTrial.ReadsEveryFileThatIsDueBeforeAirTime` checks it.

## What remains

Both are by reading, and were not reproduced.

- More nodes than a run can spare may fail between its [trial](../taking-the-air.md) and air time, which costs both runs.
  Only nodes that hold two runs at once would close that window. That was not built.
- `stop` fails if two collectors are dead and a fault holds the store down. [Lifting it](../lifted-faults.md) without their record could give a false `kept`.
