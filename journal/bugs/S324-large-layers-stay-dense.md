# S324: Large layers stay dense at some budgets, with slots to spare

Status: fixed
Found by: an independent tester of the cohorts and the shuffled code, who is a model.

## How it showed

Kestrel Arena at 60 Mbit/s, with 500 phones and four segments, needs 13,541 slots. In 14,000 its top layer was dense, and a phone took 14.8 ms instead of 1.1.
In 13,700 and 14,300 it was shuffled.

## Cause

Three promises were at their limit. The bounds of so large a block lie 4 to 5% above their estimates, and the search expects 1%.
So each attempt took packets from a promise that had passed, and gave them to one that had failed. All five attempts failed, in each grade.

Our first guess was that the aims at a low risk had taken every slot. Easing them changed nothing.

## Fix

Before a code is given up, all promises get more room together, in three small steps. The limits on bitrate and risk still apply. This plan gave up a quarter of a percent of its bitrate.

## Test

`tests/cases`, case S324.
