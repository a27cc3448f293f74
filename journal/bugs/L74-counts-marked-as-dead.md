# L74: Rows of counts that are marked as dead are read as rows without loss

Status: open
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

An outage of 3 s vanished where its rows had `lost = -1`, or `lost = 0` beside `status = timeout`. Notes speak of three
duplicates, or list the unread column. Release 0.4.0 refused the first, and passed the second.

## Cause

A loss of -1 is also what a duplicate gives. Only tables of sequence numbers are searched for marks.

## Fix

The first cannot be told from three duplicates, and refusing those was a bug of its own. For the second, searching
counts for marks is left to try. It must pass a status that agrees with the counts.

## Cost

With a column of times, `where = { status = "ok" }` leaves those rows out, and so hides the outage too. Write their
packets as lost.

## Test

`tests/bugs`, case L74. It exits 1.
