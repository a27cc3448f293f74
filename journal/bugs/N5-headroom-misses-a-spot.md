# N5: `video_headroom` misses the worst spot

Status: fixed
Found by: an independent tester of the planner, who is a model.

## How it showed

With 49 mild spots and one that loses 35%, `video_headroom` was 1.84. At 97% of that size the group had 97.7%.

## Cause

Shares of a run were sampled at 16 or 32 seats at even steps, and the bad spot lay beyond the last. The worst
3% of a range were never seen either. `predicted` and, where sizes vary, `headroom` had the same seats.

## Fix

Every spot has seats, at its own weight. In a range the seats lie closer together towards the worst. Where
spots are many, several sets of seats meet the same segment, so that each still meets at least eight. The case
now says 1.43, and gets 99.26% at 97% of that.

## Cost

Sampling grows with the number of spots beyond 64. It was not timed apart.

## Test

`tests/cases`, case N5, and `GroupMean.TheVideoHeadroomIsThatOfOneBadSpotInFifty`.
