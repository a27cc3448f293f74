# K24: `plan` takes six minutes to refuse 40 packets on a trace with one outage

Status: fixed
Found by: a reader of what the project admits, who is a model.

## How it showed

A trace of 300 s with one outage of 3 s was refused at 200 slots after 349 s of CPU, in silence.

## Cause

On a trace the search is also made without a spread. That cannot outlast this outage, yet the tables put it at
11,555 slots, and it was certified on up to 16 times that, long after the spread had won with 319. Each offer
of the refusal did the same again. And the offers reported no progress.

## Fix

A search never certifies a budget that its rival has beaten, and is given up if its estimate is four times that.
The sweep is also far cheaper than the sample that it replaced. The offers report each try.

The case takes 10 s. A layer on steps of 900 ms, for which no budget is enough, takes about 40 s. Most of
what is left is the tables' one look at the largest budget, to show that it would not do.

## Cost

None was seen in any budget.

## Test

It has no script. `Budget.ARefusalOnOneLongOutageShowsItsProgress` plans the case and checks the progress. No test
asserts a time.
