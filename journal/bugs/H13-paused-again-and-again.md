# H13: A host that is paused again and again counts as present

Status: fixed
Found by: an independent tester of the hosts and the feed, who is a model.

## How it showed

Eight pauses of 1.4 s, 5 ms apart, gave 1,200 misses.

## Cause

Only a single pause of 1.5 s was an excuse.

## Fix

Pauses add up. A plain sum came close to excusing a dead feed in `small_faults_while_the_feed_fails`, by
reckoning. So where no one stretch lasts 1.5 s, the feed may have been dry for only 0.5 s between them.

## Cost

None measured.

## Test

`tests/cases`, case H13. `ContactLogTest.BriefPausesAddUpIfTheHostHardlyRanBetweenThem` and
`ButNotIfAWorkingFeedWouldHaveCaughtUp`.
