# S229: After a failed feed, the last block of a cut of under 6 s is in doubt

Status: open
Found by: reading, during the fix of [M2](M2-stale-feed-failure.md).

## How it showed

A host's feed failed, and was whole again during a short cut. The last block that the cut cost was `in_doubt`, and not `cut_off`.

## Cause

Once a feed has failed, time away must cover a block's whole way, until 6 s have passed without a word.

## Why it is open

A link that is too full makes silences nearly as long ([J102](J102-trickling-feed.md)). A shorter limit would excuse its misses, and so trade one block in doubt for a false `kept`.

## Test

`tests/cases`, case S229.
