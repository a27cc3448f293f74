# B220: A kill that keeps readings away turns radio misses into `down`

Status: fixed
Found by: an independent tester of the verdict, who is a model.

## How it showed

A burst of loss broke a segment. Both towers paused for 1.2 s, and the host lost power after it had delivered that batch. The run was `kept`.

## Cause

[C30](C30-cut-and-reboot.md) left out every phone that had finished, because it was on time or stood still. But a phone can finish on time below its target, and that is a miss.

## Fix

A doubt about a clock makes a phone absent only if it reached its target. One that the radio kept below it is a miss or absent, so it is `in_doubt`.
To count it as a sure miss would break runs whose host did stand still.

## Cost

Such a batch's successes are left out while its misses stay, so a run that is near its promise can end `incomplete`.

## Test

`tests/cases`, case B220. `HostClocksTest.NoKillCutOrFreezeExcusesAPhoneThatTheRadioKeptBelowItsTarget`.
