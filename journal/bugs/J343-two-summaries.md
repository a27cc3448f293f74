# J343: A sender's summary hides the receiver's, so counts are read twice

Status: fixed
Found by: generated files, whose generators a model wrote.

## How it showed

An iperf3 table that ends in `3000,0` and `2999,835` read as 1,670 lost of 5,998, for 835 of 2,999. That happened in 376
of 2,000 generated files, a fifth of which had both summaries. Release 0.4.0 read nearly all of them rightly.

## Cause

The sender's summary has no losses, so above 2% of loss it was no sum in both columns. It was then added to the rows
that the receiver's summary had to equal, and only afterwards left out. A row that catches up could also equal the sum
of those before it by chance, and spoil the sum at the end.

## Fix

The sender's summary is found first, and takes no part in the search for others. A row that catches up is no sum if the
table's last row is a sum that counts it.

With J344 and J346, the wrong files among 5,000 of new seeds went from 959 to 6, against 17 in 0.4.0. None that was
right became wrong. The six, and a few packets too many in others, are J347.

## Cost

One more search for sums where a row catches up, not measured.

## Test

`Traces.TheSendersSummaryDoesNotHideTheReceivers`.
