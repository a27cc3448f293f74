# M2: A feed's failure before a long cut puts the cut's last block in doubt

Status: fixed
Found by: the schedule `cut_while_towers_are_silent`.

## How it showed

A host's feed had failed for 2 s, since the towers were silent. It was then cut off for 12.8 s, until 0.25 s before a block's end. Its 60 phones were `in_doubt` for that block, and not `cut_off`.
Two hosts whose cuts began earlier were `cut_off`. It hangs on when the host gets back, so the schedule had passed before. [Quicker dialling](../decisions/dialling.md) met it too.

## Cause

Since [J102](J102-trickling-feed.md), time away must cover a block's whole way once the feed has failed. Time away left that failure standing, however long it lasted.

## Fix

After 6 s without a word of the back end, a failure in which no bundle came is taken to have ended with the last word.

We first let every failure end so. The property test of a trickling feed refused that, rightly: its link is as slow after the cut as before.

## Cost

After a cut of under 6 s that follows a failed feed, the last block can still be in doubt. After a longer one, that block was excused even if the feed was still dead: [KA31](KA31-dead-feed-after-a-long-cut.md).

## Test

That schedule, and `ContactLogTest.NorDoesOneThatFailedBeforeALongCutWheneverThatHeals`.

## What is left

[KA31](KA31-dead-feed-after-a-long-cut.md).
