# C21: A restarted host that first hears of the previous run forgets its gap

Status: fixed
Found by: an independent tester of the core, and as O39 one of the operator's tools. Both are models.

## How it showed

One tower was down when a run began. The site lost power, and that tower and the hosts came back first. Every host's gap
stayed unreported, although its disk was sound. 0.4.0 did not do that.

## Cause

A new process takes any run that a tower has signed, and took every other run for a later one. So it closed its own run
with a record, and enrolled in the old one. When its own came again, it had no predecessor to name.

## Fix

An incarnation's record, and so `progress`, now has the run's serial. A host that hears of a lower one sets its lineage
aside, closes nothing, and takes it up again with its own run. At first a higher serial closed it, but that would call a host `down`
that had run and heard only the stale tower. The time that it spent astray
counts as a wait for a parent, and not as a slow resumption.

To ignore the older run would be simpler. But after the store is restored, a new run may have a lower serial, and a host
that refused it by the word of its disk would do so for good. Nor is `progress` left as it was meanwhile: a successor
could then call the stray process's whole life `down`.

## Cost

Nine bytes in each incarnation's record. A second crash or a later run, while the host is still astray, leaves the gap unreported.

## Test

`tests/cases`, case C21. `Lineage.AnEarlierRunNeitherClosesAnUnfinishedOneNorBreaksItsChain`.

The second crash is [V10](V10-killed-again-while-astray.md).
