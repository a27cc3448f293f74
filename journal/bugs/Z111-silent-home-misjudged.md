# Z111: A home that is silent to the end is waited for in the wrong cases

Status: fixed
Found by: a model's trial and a model's review of stand-ins. No release had it.

## How it showed

A host that a scenario killed for good left the one segment before its phones moved unreported, so a run of any length was `incomplete`.
A host that lived, but reached no collector, left nothing unreported if guests covered it. That run was `kept`, and its late tries could then break it.

## Cause

The verdict went by whether each seat had an outcome, and by the roll. The first host's supervisor stays on the roll, and the second is on none.

## Fix

It goes by the feed. If a host that others stand in for is still fed in the last segment, the run is `incomplete` until it reports or is written off.
Otherwise what nobody played is a miss in doubt. See [counting guests](../decisions/counting-guests.md).

## Test

`StandInsTest.SoIsWhatNobodyPlayedOfAHomeThatIsSilentToTheEndAndIsStillAwaited` and `StandInsTest.ASilentHomeThatIsStillFedMayHaveBeenLateSoTheVerdictWaitsForIt`.
