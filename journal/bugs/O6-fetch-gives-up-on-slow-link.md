# O6: On a slow link, a fetch gives up in the middle of copying

Status: fixed
Found by: an independent tester of the operator's tools, who is a model.

## How it showed
At 2 Mbit/s, a fetch of 5 MB stopped after 30 s while data was arriving, with 44% unreported.

## Cause
Only a whole delivery that was stored counted as progress. One is up to 1 MB, and all three collectors sent the same one at once.

## Fix
Bytes count as progress. A giver with nothing to send still makes offers, so a link that brings bytes and no message is bringing a long one.
That tells a slow link from a collector whose disk hangs, without a change to the links.

Each report now crosses the link once, or the case's 5 MB would have taken a minute. The operator tells a collector that it holds what
an earlier one is bringing, and takes that back when the earlier one has brought nothing for 3 s. The case takes 21 s, for 4.9 MB.

The wait also covers what the collectors have offered by its end, and not only by its start. `--wait 0` now copies what they hold.

## Cost
A collector that offers and does not deliver delays the copy by 3 s. A fetch listens for at least 3 s if a collector is away.

## Test
`tests/cases`, case O6. `Collectors.TheOperatorTurnsToAnotherWhenOneOffersAndNeverDelivers`.
