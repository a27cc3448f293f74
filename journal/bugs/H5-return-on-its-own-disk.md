# H5: A host that returns on its own disk leaves its gap unreported

Status: fixed
Found by: an independent tester of the hosts and the feed, who is a model.

## How it showed

It came back after the next run had begun, or was killed again 30 ms after learning the time. Both left
hundreds of outcomes unreported.

## Cause

Nothing closed an earlier run. And a parent's word of when it last heard the host was applied to the wrong
process.

## Fix

A new process that learns a later run closes the earlier one with a record. Hosts tell their parents how far
they have got, in segments, which holds whichever process said it.

## Cost

A message of a few bytes to each parent for each segment.

## Test

`tests/cases`, case H5. `Lineage.ALaterRunClosesAnUnfinishedOneButNotAfterAMark`,
`Feed.ARestartedHostLearnsHowFarItsParentsKnewItToHaveGot`.
