# T984: The page's figures do not say what they belong to

Status: fixed
Found by: an independent tester, a model.

## How it showed

The layers of a 6 MHz plan stood under "The promises need 2.53 MHz", and "Video" was the rate after the cap.

## Cause

Neither was labelled.

## Fix

The table says that it is for the run's budget, and a rate that was cut says so.

## Cost

None.

## Test

`tests/cli/test_report_page.py`, `test_a_capped_rate_says_that_it_is_cut`.
