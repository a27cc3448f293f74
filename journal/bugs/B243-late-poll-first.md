# B243: A late poll's empty rows become an outage

Status: fixed
Found by: an independent tester of the recent fixes, who is a model.

## How it showed

Counts of `300,0,0` among rows of 100 gave an outage of 2 s.

## Cause

Only the rows after a silence could make up for it.

## Fix

The row before may do so too, if it holds over one and a half times the mean, makes up for all of the silence, and has
not made up for an earlier one. The first version also spent the rows after a silence that did not need them, which
invented an outage where two late polls lay close together.

## Cost

A true outage of one row passes if the row before it is twice as large by chance. Where the rate varies, J258 remains.

## Test

`tests/cases`, case B243. `Traces.EachLatePollMakesUpForOneSilence`.
