# U6: A larger budget sheds more segments

Status: fixed
Found by: an independent tester of a user's real work, who is a model.

## How it showed

The football scenario shed nothing at 1,800 and 2,400 slots, but one segment at 2,500 and two at 2,600. It now
needs `shed_peaks = true` to plan there at all.

## Cause

The guard tightens with the budget alone, and near the peak budget faster than the slots grow.

## Fix

Once a plan is certified, its shedding is set against that of smaller budgets, in steps of 4%, each under its
own guard. If one sheds less, the guard is eased until this budget does as well, and the plan is certified
again. Football sheds nothing at seven budgets from 1,650 to 2,600.

Our first try eased the guard before the prices were settled, until it shed no more than the loosest guard. It
left the case as it was, since the corrections that come later are what tips these segments. It also made the
guard jump from 10% to 24% between two budgets of a test.

## Cost

At 2,600 slots the guard is 0.69%, not 0.51%. Such a budget takes one more certificate.

## Test

`tests/cases`, case U6, on made-up sizes, since the football ladder may not be copied. Of nine such ladders
whose base peaks highest, 0.4.0 showed the bug on four, and the fix cured all four. Ladders with one lone peak
never showed it. `Match.ShedsNoMoreAndGuardsNoLessAsTheBudgetGrows` holds the rule too, but passed before.
