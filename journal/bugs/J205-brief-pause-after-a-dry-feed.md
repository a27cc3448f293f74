# J205: A brief pause or cut that costs slots is a sure miss

Status: fixed
Found by: the fixer of the verdict, who is a model, from a limit that the manual admitted.

## How it showed

A host's feed was dry for 1.1 s, and the host was then paused for 1.2 s. The lead absorbs either. Together they cost a segment, as `feed`.

## Cause

A host had an excuse or none. Time away that was too short for one, or in which it was busy, counted as if it had listened.

## Fix

A batch without an excuse says whether the host was partly away: paused, cut off or yet to start on the way of every such slot, with the feed dry for
under 1.5 s of the rest. A silence of 1.5 s counts however busy the host was, if it looked at the network ten times. Its misses are then `in_doubt`, unless
the towers did not send or a host that listened lacked the slots too. It is never absence, so it cannot give a false `kept`.

The ten looks are for a starved host, which may just not have read what came. Overload alone must stay a sure miss.

## Cost

A bit in such batches. Where a pause of a second meets a long failure of the feed, a segment or two of that failure are in doubt.

## Test

`tests/cases`, case J205. `ContactLogTest.ABriefPauseLeavesItPartlyAway...` and the next two, and `MissingSlots.AreInDoubtOnAHostThatWasPartlyAway...`.
A cut under overload was not tried on real processes.
