# Z1701: Stand-ins deal thrice, or never, when all collectors lag

Status: fixed
Found by: [a model's test of stand-ins](../checks/stand-ins-and-verdict.md) at e09af1e2, in virtual time. No release had it.

## How it showed

A tenth of 100 hosts vanished, while every message to or from any collector was late. Collectors that are short of CPU lag like that. Each row has 10 seeds, and about 2,000 phones had to move.

| Lag each way | Most segments out | Moves | Orders | After the fix |
|---|---|---|---|---|
| 100 ms | 2 | 2,094 | 94 | 2, 2,010 and 84 |
| 200 ms | 4 | 2,501 | 465 | 2, 2,062 and 83 |
| 300 ms | 4 | 2,812 | 537 | 3, 2,053 and 87 |
| 450 ms | 7 | 2,923 | 647 | 3, 1,967 and 101 |
| 600 ms | **For good** | 9 | 2,562 | 4, 2,060 and 96 |
| 1 s | **For good** | 0 | 2,481 | 7, 2,283 and 352 |

One or two collectors that lagged did next to no harm, before or after.

## Cause

Hosts dropped a vouch that had taken over 400 ms there and back, and an order that had taken over 1 s. That keeps one laggard out of the others' way. But if all lag, they no longer hear of
each other, so all three deal at once and their copies use up the room. Beyond 1 s every order is void.

## Fix

A collector is late only if another is quicker. A host no longer judges a vouch: it writes the round trip into it, and passes it to all three, its maker too. Each collector takes the quickest
round trip that it has lately heard of, up to 3 s, and adds that to both limits and to its wait for lower numbers.

Each collector's own round trip would have been simpler to find. But a lone laggard's orders would then be obeyed again.

The 48 mishaps of `stand_in_survey`, with 30 seeds, lose nothing by it.

## Test

The mishaps `WithAllFarBehind` and `WithAllOverASecondBehind` of `StandIns.KeepTheirPromisesInEachMishap`, and `StandInCollector.HeedsAVouchUnlessItWasFarSlowerThanAnother`.

## What remains

A move still takes a round trip after the silence, so above 200 ms each way a phone can be out for more than two segments.
