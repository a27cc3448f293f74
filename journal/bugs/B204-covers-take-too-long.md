# B204: With a steady total and layers that vary, a restarted tower cannot plan for 50 s

Status: fixed
Found by: an independent tester of the planner's fixes, who is a model.

## How it showed

With a table of 50,000 rows, a restart of both towers left 36 segments off air.

## Cause

[N27](N27-covers-raise-the-budget.md) took the bound off the covers, in the belief that only a few boxes at the top are cut. Where all
segments need about the same, nearly each becomes its own cover. Every cut and every lookup went through all boxes.

## Fix

The boxes wait in order of urgency, and a lookup goes down the tree of cuts. The covers are the same. Bounding them again would bring
back N27, which here costs 660 slots for 528.

## Cost

`plan` still certifies each cover: 17 s of CPU for 20,000 such rows, against 31 s before this fix and 9 s at 96c9162.

## Test

`EachSegment.FindsItsCoverAmongHundreds` checks the lookup. No test fails without the fix, since the fault was only one of time.
