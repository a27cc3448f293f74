# J252: A time in three columns hides an outage, and a cut-off last line invents one

Status: fixed
Found by: an independent tester of the recent fixes, who is a model.

## How it showed

With columns `hour,min,sec`, an outage of 60 s or 70 s passed, and `skips` could give 10 s for 70. With a row a second,
a sound file was refused. A last line of `100,9`, cut from `100,98`, lost 91 packets.

## Cause

Each column was read alone, so the seconds came round every minute. Nothing looked at how a file ends.

## Fix

Seconds that follow a column of minutes, and perhaps one of hours, are read with them as one time. A last count is
refused if no line break follows it, it has fewer digits than the one above and under half its value, and the row's
other count did not fall with it.

## Cost

A whole last line of that kind now needs its line break. A count of lost packets that was cut off still passes, and so
do parts of a time under other headings or in another order.

## Test

`tests/cases`, case J252.
