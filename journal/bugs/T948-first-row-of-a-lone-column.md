# T948: In a lone column of seats, the first row is misjudged both ways

Status: fixed
Found by: an independent tester, a model.

## How it showed

A first `−0.5` became the heading, and a data frame's heading `0` the worst seat.

## Cause

The table knew fewer values than the seats' reader, and nothing doubted a first row.

## Fix

Both use one test of a value. A first cell is refused if it alone has `dB`, or if it is the number of its column and alone has no decimals. Naming it in `column` settles that.

## Cost

None.

## Test

`tests/cases`, case T948.
