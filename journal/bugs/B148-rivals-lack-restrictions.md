# B148: `--compare` credits layering with the slots that a restricted search saves

Status: fixed
Found by: an independent tester of the recent fixes, who is a model.

## How it showed

With one layer, two modes and a trace, every approach is the same plan. Yet `layered` needed 40 slots, and three rivals 42.

## Cause

The fix of B44 gave the plan a search for each restriction, and the rivals none.

## Fix

Each rival is searched under the same restrictions, and has the least of its budgets.

## Cost

With modes or `protect = "group"`, `--compare` takes one more search of three rivals for each restriction. It was not timed.

## Test

`tests/cases`, case B148.
