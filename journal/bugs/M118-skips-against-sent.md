# M118: A slow spell that is lost whole is refused with the true `sent`

Status: open
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

A sender had a tenth of its pace for 10 s, and all of that was lost. `skips` is refused: "has 59940 packets, but `sent` is 58200".
The `where` that is also offered replays the outage as 1 s.

## Cause

Of a silence that is over four times as long as its missing numbers, `skips` counts the rest as more packets, and `sent` is held
against those too.

## Fix

None yet. The missing numbers should last longer instead.

## Cost

With that `where`, a plan can come out too small. Give `skips` without `sent`.

## Test

`tests/cases`, case M118. It exits 1.
