# V175: With a long deadline, a lost host leaves far more than 8 s in doubt

Status: fixed
Found by: an independent tester, a model.

## How it showed

With a deadline of 8 s and a spread of 7.9 s, a host that vanished left 12 s in doubt. With segments of 10 s it left 20 s. The manual said 5 to 8 s.

## Cause

A host was `gone` only from the block that proved it. But blocks overlap by the spread, so it cannot have had the last slots of several earlier ones.

## Fix

It is also `gone` from each block whose last slot left 2 s or more after the proof's first. That run now leaves 6 s.

Long segments still cost up to two of themselves, as the manual now says: see [KA14](KA14-lost-hosts-leave-a-run-incomplete.md).

## Cost

None.

## Test

`FaultSweep.AHostThatVanishesLeavesNoMoreInDoubtThanTheManualSays`.
