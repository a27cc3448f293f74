# B346: `where` still takes away an outage at the end of a file

Status: open
Found by: an independent tester of the fix of [L70](L70-where-takes-losses-away.md), who is a model.

## How it showed

A walk ended with 300 rows of `NO SERVICE`. With `where = { tech = "LTE" }` it read 28 lost for 328. The tester saw the same inside a file where those rows had empty flags under
`empty = "lost"`. Since B340, rows of `0,0` that are left out pass for a pause too.

## Cause

L70's guard works on the leap in time that the missing rows leave, and there is none after the last row. It also needs the rows to say that they lost packets.

## Fix

None was tried, for lack of time. Left to try: judge the rows that were left out at either end like those between two kept ones, and read their flags with `empty`.

## Cost

None.

## Test

`tests/bugs`, case B346, which is expected to fail. It has only the first kind.
