# Z3: In the schedule `modes`, the rival tower proposed the same plans

Status: fixed
Found by: the fault tests, after dealt rows had landed.

## How it showed

The schedule violated no rule, but failed with "no segments with differing proposals". So it could not have seen a broken commit.

## Cause

A rival plans as if there were no bursts. But the split between the two layers is set by the group `far`, which had none. So both towers chose the same packets, also at e09af1e2,
where their plans must have differed in lesser things alone. With dealt rows they were equal.

## Fix

The test was wrong, so its scenario changed: `far` has bursts of 60 ms. The base layer then gets 59 packets, and 47 from the rival. The faults, limits and seed are as before.
