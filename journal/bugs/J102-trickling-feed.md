# J102: A pause excuses what a trickling feed loses

Status: fixed
Found by: an independent tester of the cluster, who is a model.

## How it showed

A host's link was throttled below its feed's rate, and the run was `broken`. With one pause of 1.6 s it was `kept`, 1 time of 2.
In our case such a pause excused three segments that the link would have lost anyway, 2 times of 3.

## Cause

A claim fails if the feed was dry for 1 s beside the time away. Any bundle made 50 ms wet, so a feed that was ever further
behind was never dry.

## Fix

From when a slot has been due for half the lead, not counting a long time away, until the feed has caught up, the feed counts as dry.
That is the failure which J35 marks. It outlasts a pause here, since the link is no faster afterwards.

Counting all time behind the schedule would have been simpler. But a host is behind after every pause or cut, and its first second
of catching up is that fault's cost.

That still left 1 s of a way to spare, and the case failed once in CI and in 3 of 20 runs at various phases, beside other load. A full link loses answers and makes the host dial
again, so it makes silences of its own, of up to 1.4 s. Beside a pause they passed for a cut, which then covered all but 1 s of the next way. A pause that came 0.4 s later did so alone.

So a feed that stays behind for another second, while the host hears the back end, has failed by itself. Time away then excuses only a way that it covers
whole. The failure wears off as slowly as it came, since a trickling feed seems to catch up whenever a block ends. Denying every excuse during a failure was not built: a host
that is paused from a slot's sending to the end of its block is absent, whatever its feed would have done.

The case failed CI once more, at abbf2dba. Its batches show no new slot from 4.4 s to the end, and the host changed its parent five times in vain.
So the full link's own silences, 0.7 s before the pause and over 1.3 s after it, covered the whole way of segment 7, which passed for `cut_off`.
A silence therefore proves nothing while a feed that still trickled has failed, until the host has listened in vain for 6 s. Only a pause excuses such a way.

## Cost

A host that takes over 2 s to catch up after a true pause or cut has `feed` misses in blocks that end later than that. Time away that meets a failed feed leaves
the segments at its edges in doubt, and not absent. A true cut of a link that was already too slow leaves up to its first 6 s in doubt.

## Test

`tests/cases`, case J102. `Excuses.AFeedThatTricklesIsExcusedOnlyWhereTheHostWasAwayForTheWholeWay`.
`ContactLogTest.NorOneThatHadFailedThoughItsFullLinkMakesSilencesAroundThePause` and the five after it.
