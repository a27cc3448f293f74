# V100: A restarted host first fetches a block that it does not play

Status: fixed
Found by: the tests.

## How it showed

Case C16 failed 2 runs of 9 on half of its cores, after [V8](V8-answer-passes-its-datagrams.md).

## Cause

We logged each fetch of eight restarts on three cores. The host caught up at only about 1.4 times the air's speed, and had 1.1 to 1.3 s for its first block.
It spent the first 0.2 to 0.4 s on the block before that one.

## Fix

Slots of segments that the host will not play are fetched last, unless a child reads from it. Four of those eight restarts had lacked slots, and now none of eight did.

## Cost

None.

## Test

`UplinkStory.FetchesLastWhatNobodyWaitsFor`, and case C16.
