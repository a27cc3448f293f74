# R7: `run` says `broken` while the towers' records are on their way

Status: fixed
Found by: an independent tester of the reports and collectors, who is a model.

## How it showed

The towers were cut from the collectors until after the run. `run` ended 3 s after the last deadline with
`off_air`, and called the run whole.

## Cause

A record that had not come was read as slots that were not sent, and nobody waited for it.

## Fix

Slots are off air only if both towers are accounted for, by a record or a gap. And a run is whole only with
one tower's last record. The first form of that also waited for the towers of runs that 0.2.0 had stored,
which made no records, and hung a test of old data directories. Those runs are exempt.

## Cost

If both towers stay dead, `run` waits for them as for a host, and the cluster keeps the run.

## Test

`tests/cases`, case R7. `LastWordOfATower`, `GapsTest.TowersAccountForASegmentByARecordOrByHavingBeenDown`.
