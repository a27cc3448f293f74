# B60: Collectors that stutter turn a failed feed into `cut_off`

Status: fixed
Found by: an independent tester of the fixes, who is a model.

## How it showed

A host lost its feed, while the collectors stood still for 0.9 s of every second. The run was `kept`, where
0.4.0 said `broken`.

## Cause

Two thresholds overlapped. A host added up silences of 0.8 s, and a fed host bore witness to collectors across
silences of 1.2 s. So the same stutter made them absent for one and present for the other.

## Fix

A claim that needs stretches of under 1.5 s names no collector, so it is in doubt.

Not counting such silences would make a flapping link a sure miss. Letting only the towers' records prove them
would leave the overlap where both thresholds are 0.8 s and jitter decides. Both lost by reasoning.

## Cost

A host whose link flaps fast enough to lose slots is `in_doubt`, not `cut_off`.

## Test

`tests/cases`, case B60. `Excuses.CollectorsThatStutterExcuseNoFailedFeed`, for which the model gained fed
hosts as witnesses, and `ContactLogTest.OnlyALongSilenceNamesCollectorsThatCanProveIt`.
