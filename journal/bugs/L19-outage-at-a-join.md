# L19: With `joined`, a long outage at a join vanishes

Status: fixed
Found by: an independent tester of what the product reads, who is a model.

## How it showed

Two files of sequence numbers with 3,000 or 7,500 missing between them read no loss. Running totals lost the row that
followed a cut, or counted an outage twice.

## Cause

Each piece was read as a file of its own, and handed on only its last sequence number. Any gap over 3,000 passed for a
restart.

## Fix

A piece hands on a `Join`: its last number, its totals, its usual row, the packets that it presumed lost in its last
silent rows, and what its clocks would read next. A far number cannot tell an outage from a sender with a new random
base, so it is refused until the new key `restarts` says which. Numbers from about 0 are still a restart.

The same mistake was in two more places. A column of times that skipped between two files passed, and an outage that lay
across two files' rows of counts was replayed as two.

Reading all pieces as one table was considered, and dropped: `sent` is for each file, and many loggers begin each file's
time at 0.

## Cost

Joined files whose sender started again at a random number now need `restarts = true`. So do those with a time of day
that skips because the recording paused.

## Test

`tests/cases`, case L19, and `Spots.AJoinThatMayBeAnOutageOrARestartNeedsTheKey`,
`CountsKeepAnOutageWhereverTheirFilesPart` and `ATimeThatSkipsBetweenTwoFilesShowsAnOutage`.
