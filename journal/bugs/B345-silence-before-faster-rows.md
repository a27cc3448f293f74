# B345: A silence vanishes if the bad rows after it are a little above the mean rate

Status: fixed
Found by: an independent tester of the readers' fixes, who is a model.

## How it showed

3 s of `0,0` and then 20 rows of `230,160`, among rows of `200,2`, read 3,600 lost for 4,200.

## Cause

J344's fix added up every small surplus of the rows that lose most, until they made up for the silence.

## Fix

Of those rows, only one with over 1.5 times the mean makes up for it, as for a late poll.

## Cost

Late packets that are spread thinly over many bad rows count twice, as before J344's fix.

## Test

`tests/cases`, case B345.
