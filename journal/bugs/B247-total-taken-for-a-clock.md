# B247: A total of bytes is taken for a clock, although the times show every row

Status: fixed
Found by: an independent tester of the recent fixes, who is a model.

## How it showed

`time,bytes_total,lost` was refused, and so were totals of retries and Wireshark's `No.`. 0.4.0 read them.

## Cause

Each unread column was judged alone.

## Fix

A time that has a value for each row, keeps `interval_ms` and never missteps overrules the other columns. A script may
have made that time from the rows' places. So it does not overrule another time, a column headed as a sequence number,
or one that steps exactly in three rows of four.

## Cost

Without such a time, the total is still refused, and `where` gets past it.

## Test

`tests/cases`, case B247. `Traces.ATimeOverrulesATotalButNoSequenceNumber`.
