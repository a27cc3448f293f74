# S229: After a failed feed, the last block of a cut of under 6 s is in doubt

Status: fixed
Found by: reading, during the fix of [M2](M2-stale-feed-failure.md).

## How it showed

A host's feed failed, and was whole again during a short cut. The last block that the cut cost was `in_doubt`, and not `cut_off`.

## Cause

Once a feed has failed, time away must cover a block's whole way, until 6 s have passed without a word.

## Why it is no bug

A link that is too full makes silences nearly as long ([J102](J102-trickling-feed.md)). A shorter limit would excuse its misses, and so trade one block in doubt for a false `kept`.

No other evidence can settle the case's block either. Take two histories, in both of which the host is cut from everybody from 3.3 s to 8.1 s:

| | Its feed is cut | Without the long cut, it would have | The block needs |
|---|---|---|---|
| A | From 0.3 s to 4 s, and from 8 s to 8.8 s | Had the block | `cut_off` |
| B | From 0.3 s to 8.8 s | Lost it | A miss, since a fault excuses only what it cost |

They differ only from 4 s to 8 s, when the long cut drops all of the host's packets anyway. So the same packets arrive at the same times, and every node records the same.
Any rule gives both one outcome, and only `in_doubt` is wrong for neither. The rule does grant B its absence where the host was away for a block's whole way, or for 6 s. Each second off that limit widens this.

## Test

`Excuses.AFailedFeedThatIsWholeAgainDuringAShortCutLeavesItsLastBlockInDoubt`, which replaces the case that demanded `cut_off`. The product is unchanged.
On processes the answer hangs on the redial: a busy host hears nobody for that block's whole way, and is then `cut_off`.
