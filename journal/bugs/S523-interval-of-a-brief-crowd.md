# S523: A brief crowd's interval was too narrow

Status: fixed
Found by: a reviewer of streams and moves, who is a model, before any release had them.

## How it showed

750 phones joined a group of two for 5 of 200 segments, under shared fades. The 95% interval missed the true 97.2% for 21 of 30 seeds.

## Cause

The allowance for a fade that the run did not meet, the batches and the degrees of freedom all rested on 200 segments of equal weight.

## Fix

They rest on Kish's effective number of segments, which is the real number without moves. The interval now misses for 2 of those seeds.

## Test

`tests/cli/test_crowd_figures.py`: `test_a_brief_crowd_has_the_interval_of_a_brief_run`.
