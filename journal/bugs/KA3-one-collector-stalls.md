# KA3: A failed feed passes for a cut while the only collector in reach stalls

Status: fixed
Found by: a model's reading of the journal and the manual of c1d3c1c7.

## How it showed

In made-up histories. A host is cut from its feed and from two collectors that live, and the third stalls. Every block whose way the stall touched was `cut_off`.

## Cause

To the towers, that collector was as silent as one in a zone that is cut off. So the host's claim to share its zone was granted.

## Fix

Such a claim is in doubt if a segment nearby refutes it: the host lacked slots there too, while that collector answered the towers. A block whose whole way
lay in the stall is still `cut_off`, since the host then reached nobody. Runs of earlier formats keep their verdicts.

The host could have noted the stall itself. But one of 0.55 s is enough, and a busy machine makes such silences in a zone that is truly cut off.

## Cost

For each segment of a zone's cut, the verdict reads about twenty others.

## Test

`DeadFeed.OrOfAStallOfTheOnlyCollectorInReach`.
