# M202: 6,097 kbit/s is too small, and 5,241 kbit/s is enough

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

With seven modes, a refusal gave its budget a higher rate than the smallest budget in the next line.

## Cause

Each rate was that of a plan, in the modes which that plan chose. Short of slots, the planner takes faster modes.

## Fix

With several modes, budgets are given in slots alone. The rate of the plan that is shown has a line of its own, beside its modes.

The mean bitrate under the table of groups was a second case. The table is of the judged phones, and the mean of all. It now says so where they differ.

## Cost

The rate at the smallest budget is then only in the JSON.

## Test

`test_budgets_in_different_modes_are_compared_in_slots_alone`.
