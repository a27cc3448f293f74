# L72: Counts of a stream whose rate changes shorten its outages

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

With 100 packets a row and later 500, three dead rows in the slow half were replayed as 1,000 ms. Rows that lose 45% in
a slow stretch were replayed as 98 ms for 450. Release 0.4.0 does the same.

## Cause

The replay lays all packets end to end at the file's mean rate. Only a row that loses most of its packets is lengthened,
and only to the mean before it.

## Fix

Each row keeps its own time, and loses the share of it that it lost of its packets. Only rows that hold each other's packets share
their time, which keeps the outages that iperf3 counts late. See [replay by time](../decisions/replay-by-time.md).

## Cost

Where the rate varies by over a tenth, the replay has other packets than the log. A note gives both.

## Test

`tests/cases`, case L72, and `ReplayByTime.ARowOfCountsLosesItsShareOfItsOwnTimeAtAnyRate`.
