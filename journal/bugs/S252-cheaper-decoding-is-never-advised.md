# S252: `plan` no longer says that a few more slots would decode faster

Status: fixed
Found by: reading the planner. No release had it.

## How it showed

Near the smallest budget, a plan with dense or sturdy rows came without `cheaper_decoding`, though 0.5% more slots gave a much faster code.

## Cause

The choice of codes had moved out of the search for the bitrate. The advice still called only that search, and so compared the plan with dense rows at the larger budget.

## Fix

It chooses that budget's codes too. It first checks that the fastest code would gain enough, and otherwise spares both searches.

## Test

`CodeChoice.ALargerBudgetIsAdvisedWhereItsCodeIsMuchFaster`.
