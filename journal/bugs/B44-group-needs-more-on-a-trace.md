# B44: On a trace, `protect = "group"` can need more slots than the default

Status: fixed
Found by: an independent tester of the recent fixes, who is a model.

## How it showed

On a trace with an outage every 3.3 s and 40 different sizes, the default needs 277 slots and `protect = "group"` 285. One such
input in 49 showed it. No figure of either plan is known to be false.

## Cause

Each search is local and fits its own order of slots, and on a trace the luck of that order is worth a few percent. Nothing
compared the two. Modes had the same fault: a tester of 0.4.0 saw 44 slots with a choice of two, and 43 with one of them.

## Fix

The planner also searches each restriction of the scenario: the worst phone in place of the group, and each plausible mode
alone. If one needs fewer slots, that is `min_budget`, and it gives the plan at the budgets where only it fits. The hint names it.

We first meant to start a second search from the default's order of slots. That is cheaper, but it is one more local search,
and promises nothing. Taking the restriction's plan at every budget would have cost the bitrate that modes are there for.

## Cost

With `protect = "group"` or a choice of modes, planning takes one more search for each restriction.
[The table of costs](../measurements/costs-0.5.md) has the time.

## Test

`tests/cases`, case B44, and the `Restriction` tests.
