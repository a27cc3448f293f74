# Y23: A report has no cost for each stream

Status: fixed
Found by: a model's review of 491e7f72.

## How it showed

The only table of air time in the report of `three-cameras.toml` was the plan of its fullest segment. There, goal-cam had 44.8% of the budget and main 43.5%.
Over the run, `plan` gives main 45.0% and goal-cam 42.3%.

## Fix

The verdict adds up the packets of the stored plans. The terminal, the JSON and the page give each stream's share of the phones and of the air, and its mean slots.

Asking the planner, as `plan` does, would give the same shares, but only for a run whose hint this release can read. The stored plans are what went on air, and
the verdict reads them anyway. The budget that each stream needs by itself stays with `plan`, since it takes a search for each.

## Test

`tests/cli/test_report_page.py`, `test_each_stream_costs_what_the_plan_command_says`.
