# L72: Counts of a stream whose rate changes shorten its outages

Status: open
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

With 100 packets a row and later 500, three dead rows in the slow half were replayed as 1,000 ms. Rows that lose 45% in
a slow stretch were replayed as 98 ms for 450. Release 0.4.0 does the same.

## Cause

The replay lays all packets end to end at the file's mean rate. Only a row that loses most of its packets is lengthened,
and only to the mean before it.

## Fix

None was tried, for lack of time. Giving each row its own time would halve the outages that iperf3 counts a row late:
see [the page on tables](../tables.md#counts). What is left to try is to move late counts back first, and then to scale
each row.

## Cost

A steady stream avoids it, and so does a file for each rate.

## Test

`tests/bugs`, case L72. It exits 1.
