# L74: Rows of counts that are marked as dead are read as rows without loss

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

An outage of 3 s vanished where its rows had `lost = -1`, or `lost = 0` beside `status = timeout`. Notes speak of three
duplicates, or list the unread column. Release 0.4.0 refused the first, and passed the second.

## Cause

A loss of -1 is also what a duplicate gives. Only tables of sequence numbers are searched for marks.

## Fix

Both are refused with their line. A loss of -1 is, if no count is lower, and it follows no loss or comes twice running. A word such
as `timeout` is, if its row counts no loss. Rows that `where` leaves out for such a word are an outage.

One -1 after a true loss stays a late packet, since iperf3 writes just those rows for one.

## Cost

A few duplicates on a link without loss need `where = { lost = "!none" }`. The words are English ones.

## Test

`tests/cases`, case L74, and `ReplayByTime.CountsThatAreMarkedAsDeadAreRefusedUntilTheyAreVouchedFor`.
