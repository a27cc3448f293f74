# KA33: Duplicates just after an outage shorten it

Status: fixed
Found by: a model's reading of the journal and the manual of c1d3c1c7.

## How it showed

Four rows of `250,0` and then one of `250,500` read as 750 lost, where 1,000 were.

## Cause

A surplus was taken for late packets if a loss lay within two rows, and else for duplicates.

## Fix

That guess is gone. A surplus after any loss is refused until `surplus` says `late` or `duplicates`. The first report also named a cut-off count
of losses, losses that a level marks, and whole times without a heading. Those were never reproduced, and were not tried now.

## Cost

Counts of a link that reorders or repeats packets need a key.

## Test

`tests/cases`, case KA33.
