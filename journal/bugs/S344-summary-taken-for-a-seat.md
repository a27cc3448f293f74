# S344: A log's summary becomes a seat, and common cells are refused

Status: fixed
Found by: saving one short log in 29 ways, before any release had SINR.

## How it showed

Rows named `Average` and `Total` were read as seats. A deviation of 3 dB would so become the worst seat, and set the plan. `+20`, `12.5 dB`, `N/A`, `NaN` and the repeated headings of two joined logs were each refused.

## Cause

The reader of seats knew only plain numbers, empty cells and a dash.

## Fix

A summary is refused by the rule for tables of sizes. The other cells are read. Android's 2147483647 and `-inf` are still refused with their line, since they may be seats with no signal.

## Test

The two tests marked S344 in `tests/core/scenario/schema/radio_link_test.cpp`.
