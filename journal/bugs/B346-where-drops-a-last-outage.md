# B346: `where` still takes away an outage at the end of a file

Status: fixed
Found by: an independent tester of the fix of [L70](L70-where-takes-losses-away.md), who is a model.

## How it showed

A walk ended with 300 rows of `NO SERVICE`. With `where = { tech = "LTE" }` it read 28 lost for 328. The tester saw the same inside a file where those rows had empty flags under
`empty = "lost"`. Since B340, rows of `0,0` that are left out pass for a pause too.

## Cause

L70's guard works on the leap in time that the missing rows leave, and there is none after the last row. It also needs the rows to say that they lost packets.

## Fix

Rows are an outage if `where` leaves them out for a value under which nothing ever arrived, or for one such as `NO SERVICE`.
That holds wherever they lie, also for empty flags under `empty = "lost"` and for counts of `0,0`. A value such as `paused` is
still a pause. The file is refused, and beside a clock `skips` counts the outage.

## Cost

A stretch that is wholly dead and truly unwanted needs `"!none"` in `where`.

## Test

`tests/cases`, case B346, and `ReplayByTime.AnOutageThatWhereLeavesOutCountsWhereverItLies`.
