# N21: Where sizes vary, no layer above the targets is sent, even at 2.4 times the smallest budget

Status: fixed
Found by: an independent tester of the planner's figures, who is a model.

## How it showed

A run got 299 kbit/s at 180 slots and 950 at 190. One fixed split at 180 gave 709.

## Cause

A segment sent an upper layer whenever its price said so, even if a promise then failed more often than each segment
may. No certificate could pass, and the search fell back on a plan for the promises alone. The tester's guess, too few
attempts, was the smaller part.

## Fix

A layer that nobody is promised is left out of a segment in which it would crowd out a promise. That alone removed all 4
falls in 20 random scenarios of 8 budgets each. One fall remained in 14 scenarios with traces and shared fades, and the
fix of N24 cured it.

Since B149 the rule applies only after a search without it has failed.

## Cost

None. The example now gets 881 kbit/s.

## Test

`tests/cases`, case N21.
