# B100: During a long rebuild, one member that crashes twice takes the store down

Status: fixed
Found by: an independent tester of the store's fixes, who is a model.

## How it showed

The store committed again, while a day's older plans were still filled in. One member restarted and then died. Every later
segment was off air, though two members were sound.

## Cause

The fix of [K6](K6-long-rebuild.md) left members in the phase of bootstrapping while they committed. In that phase any restart
ends the generation, and the next one needs all three.

## Fix

Such members are now *filling*, which counts as voting for the rules of recovery. A restarted member joins them as a learner, and
then takes its turns of the fill. A turn may be repeated, since it only adds what etcd lacks.

## Cost

One more read for each join. A slow leader is not replaced while members fill, since the fill itself makes it slow.

## Test

`tests/cases`, case B100. `Recovery.ARestartedMemberJoinsTwoThatAreStillFilling`.
