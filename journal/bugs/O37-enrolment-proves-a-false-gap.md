# O37: A host on a new disk later proves that it was down for a run in which it ran

Status: fixed
Found by: an independent tester of the operator's tools, who is a model.

## How it showed

A host ran through a run without reaching the collectors, and lost its disk. The machines rebooted, and the host restarted once more.
A fetch then turned the `incomplete` run into `kept`, with the lost outcomes `down`. 0.4.0 did not.

## Cause

A host that had a run's settings and not its time wrote to `progress` that it had begun at segment 0, so that a death before air time
leaves somebody to name. But a run that is long over also has no time, once the towers have rebooted. The enrolment proved nothing to
its own process, and yet its successor believed it.

## Fix

An enrolment goes to the disk only if the operator has told this process that the run's start is not yet fixed. Since J34 the operator has
a link to every host, and its greeting there already said so. Otherwise `progress` is emptied until the host learns the time.

A flag on the record was the other way. A successor could do nothing with a flagged one but ignore it, which is what no record does.
To leave the earlier run in `progress` would let a successor mark a gap that had been closed.

## Cost

A host that dies before it has heard either the operator or the time leaves its first segments unreported.

## Test

`tests/cases`, case O37. `Collectors.AnEnrolmentReachesTheDiskOnlyOnceItIsKnownToPredateTheRun` and
`FeedLinkTest.OnlyTheOperatorCanSayThatARunHasYetToStart`.
