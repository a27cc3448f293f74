# V85: After a move, the page warns of giving up video that nobody had

Status: fixed
Found by: an independent tester, a model.

## How it showed

It said that the mean phone got 28.8 kbit/s, for 9.0.

## Cause

Each group weighed as much as its own phones, without visitors.

## Fix

It weighs as much as its present outcomes.

## Cost

None.

## Test

`tests/cli/test_advice_page.py`, `test_visitors_count_in_what_the_phones_got`.
