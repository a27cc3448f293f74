# J220: A tower that alone knows a lost run takes the air when it returns

Status: fixed
Found by: the fixer of [O30](O30-serial-behind-the-towers.md), who is a model, as what that fix left.

## How it showed

One tower was down or paused while all other nodes lost their disks. The next run began from a machine whose clock was an
hour behind the last operator's. When the tower returned, every node went back to the lost run, and the new one ended `incomplete`.

## Cause

Nodes pass on whichever run has the higher serial. If nobody in reach knows the lost run, only the wall clock puts the next one above it.

## Fix

A tower's run is *in doubt* unless the store has just named it as its latest, or the operator, the other tower or a member is
in it. Such a run replaces no other. The tower gives it only to a node that has none, and only while it is under way, so a
tower that is the last of its cluster still airs its disk's plans. O30's journal had overlooked that airing needs no more than that.

The key `begun` now holds a serial. A run that was begun in this generation is later than any that the store lacks, so a
tower in doubt takes it, whatever the serials say.

| Other cure | Why not |
|---|---|
| Use the disk only as a cache, and take the run from others | It does nothing for a tower that was paused or cut off. |
| A run on air resists one that is over | A host that was cut off in a long run would bring it back after a short one had replaced it. |
| Take serials from the members' clocks | It rests on other clocks, and no more. |

My first version failed after a pause. The tower woke with links that its peers had long closed, and counted those peers as
being in its run. Links from before such a pause no longer count.

## Cost

If the store is rebuilt once more before the tower returns, `begun` is gone. The tower then sits that run out, and the other
one airs it alone. With the store, the operator and the other tower all away, a host that restarts after a run's end gets that
run, and reports its gap, only once one of them is back.

Hosts hold a run in memory alone, and every host must be ready before a start. So one that alone knows a lost run can make a
start fail, but not end a run. The next start works.

## Test

`tests/cases`, case J220. `StoreClientTest.SaysWhetherARunWasBegunAfterOneThatItLacks`.
