# KA31: A long cut's last block is excused though the feed is still dead

Status: fixed
Found by: a model's reading of the journal and the manual of c1d3c1c7.

## How it showed

A host's feed failed at 0.3 s for good, and the host was cut off from 3.3 to 10.1 s. Segment 10 was `cut_off`, although the feed would have lost it anyway.

## Cause

Since [M2](M2-stale-feed-failure.md), a failure was taken to have ended after 6 s away. Nothing checked that afterwards.

## Fix

A batch says that its claim presumes this. It, or one of the next, says if a bundle then came within 1.5 s of the host's return. Without that word the
misses are `in_doubt`. The host cannot decide alone, since it may have to seal the block 0.3 s after the cut.

## Cost

That block is also in doubt if the run or the host ends before a batch can tell. A feed that is back within those 1.5 s passes for one that was redialled.

## Test

`tests/cases`, case KA31. `DeadFeed.IsExcusedOnlyForTheWholeWaysOfATimeAwayHoweverLong`.
