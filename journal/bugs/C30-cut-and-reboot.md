# C30: A host that is cut off and then rebooted leaves the run `incomplete` for ever

Status: fixed
Found by: an independent tester of the core, who is a model.

## How it showed

The three segments that it played from its lead were present and `in_doubt`. It arose by itself in 2 of 8 random runs.

## Cause

Only a reading of the same boot can confirm a batch.

## Fix

A phone that finished in time by its own clock was on time, or else its machine stood still, which is absence. So to leave it out can hide no miss.
If that boot never got a reading after the decode, such phones are `cut_off` if the host heard no collector while others did, then or when the batch was due, and `down` if it was killed.
They have layer 0. Phones that missed stay present, and so do all on a host that lacked slots.

For the verdict to know that no reading came, a host reports the first after each unconfirmed decode, even if it confirms nothing.

We thought of leaving out every unconfirmed phone. But a host that no fault struck would then be absent, and so would one whose towers are silent.

## Cost

Those phones lose their layers. At most one more mark for each unconfirmed batch.

## Test

`tests/cases`, cases C30, C31 and C33. `HostClocksTest.AKillOrACutThatKeptAllReadingsAwayMakesOnlyTheDecodersAbsent`.
