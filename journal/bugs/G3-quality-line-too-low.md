# G3: The predicted line of "Quality against loss" is up to 36% too low

Status: fixed
Found by: an independent tester of the pages, who is a model.

## How it showed

For `back` in `bad-day.toml` the line rose from 55% to 60% loss, and had 855 kbit/s at 70%, where phones get about 1,300.

## Cause

That of U1: a few decoded paths with large weights stood for all XOR rows. The line also took only four batches for each point.

## Fix

U1's fix removed the bias. With it the line was still 5% off at 75% loss, against a prediction with 24 batches, so a point now has 16.

| Loss | 0.4.0 | With U1's fix alone | Measured on 0.4.0's plan |
|---|---|---|---|
| 55% | 1,563 | 1,835 | 1,842 |
| 60% | 1,646 | 1,734 | 1,733 |
| 70% | 855 | 1,289 | 1,335 |
| 75% | 815 | 974 | 935 |

## Cost

Four times the samples for each line. Its time was not measured.

## Test

`test_the_predicted_line_meets_what_phones_get_at_high_loss` in `tests/cli/test_report_page.py`.
