# M306: Predictions above 99.99999% are drawn at that value

Status: fixed
Found by: an independent tester of the pages, who is a model.

## How it showed

In the README's sweep, "Share on target" drew a prediction of 13 nines at 7.

## Cause

The axis stopped counting at seven nines. In the report it also drew a prediction or an interval below every share at its lower end.

## Fix

The axis counts all nines, and labels the high ones as "9 nines". The report's axis reaches down to its lowest prediction and interval.
A last step for "more" was not chosen, since all higher values would still look alike.

## Cost

A plot with many nines has less room around the promise. The linear scale is still there.

## Test

`test_a_share_is_drawn_at_its_nines_however_many` in `tests/cli/test_sweep_page.py`, and
`test_a_prediction_below_the_shares_is_drawn_at_its_value` in `tests/cli/test_report_page.py`.
