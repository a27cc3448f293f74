# U12: The rate beside a budget is not that budget's

Status: fixed
Found by: an independent tester of a user's real work, who is a model.

## How it showed

`plan` printed "a budget of 20,000 slots (75,518 kbit/s with headers)". So many slots carry 170,240.

## Cause

The rate is that of the packets sent, and most of those slots stay idle.

## Fix

Where slots are idle, the headline says how many are in use, and gives the rate as theirs. The row in
sweeps.md says the same.

## Cost

None.

## Test

`tests/cases`, case U12, and the test of the text in `tests/cli/test_plan.py`.
