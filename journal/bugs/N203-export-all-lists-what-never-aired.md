# N203: `export --all` had rows for segments that never aired

Status: fixed
Found by: an independent tester, a model, at 673c98f4.

A run was stopped at 4 s while a host was paused, and the host woke at 20 s. `export --all` then had its `paused` rows up to segment 17.
The list of uncounted reports did not ask where the run had ended, as the counted ones do. It does now, at no cost.

`StoppedRun.ListsNoReportOfASegmentThatNeverAired` shows it.

## Left over

The plain export also gained three segments, which the towers had only sent ahead. A segment counts as aired if a tower sent it and a host sealed it, and the woken host's `paused` batch passes for that.
