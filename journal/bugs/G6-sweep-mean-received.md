# G6: A sweep's "Mean received" is the prediction, even after `--simulate`

Status: fixed
Found by: an independent tester of the pages, who is a model.

## How it showed

The table of points had 1,000 kbit/s beside a simulated `broken`, where phones got 875.

## Cause

The column always showed `mean_kbps`, under the words that the report uses for a measurement.

## Fix

That column is "Mean predicted". After `--simulate`, "Mean received" stands beside it, with the measured figure.

## Cost

None.

## Test

`test_the_mean_received_is_the_measured_one` in `tests/cli/test_sweep_page.py`.
