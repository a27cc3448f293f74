# B44: On a trace, `protect = "group"` can need more slots than the default

Status: open
Found by: an independent tester of the recent fixes, who is a model.

## How it showed

On a trace with an outage every 3.3 s and 40 different sizes, the default needs 277 slots and `protect = "group"` 285. One such
input in 49 showed it. No figure of either plan is known to be false.

## Cause

Inferred, and not traced. Each search is local and fits its own order of slots, and on a trace the luck of that order is worth a few
percent. Nothing compares the two.

## Fix

None was tried, for want of time. The default's plan keeps the weaker promise too, but its policy has prices for other promises, so it
cannot just be taken over. A second search for the group that starts from the default's order of slots is the first thing to try.

## Cost

None.

## Test

`tests/bugs`, case B44.
