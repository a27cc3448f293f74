# Q605: Sizing's own receivers retry, so a light crowd is refused

Status: fixed
Found by: an independent tester, a model, at e09af1e2.

"30 receivers need 6.84 cores just to wake for each block", said `run`, although `--force` missed nothing.

## Cause

The trial wakes all its receivers at once, on a clock that stands still. They overran each other and retried for 2 s, which was booked as the cost of waking.

## Fix

The trial's processes play no phone again, as its threads already did not. [Q604](Q604-retries-feed-the-overload.md) was fixed with it, since this refusal had hidden that bug.

## Test

`Sizing.CountsNoRepeatsAsTheCostOfWaking`.
