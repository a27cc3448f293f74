# J209: A crash is dated up to 1.5 s early if the disk, the collectors and all parents fail with it

Status: fixed
Found by: the fixer of the verdict, who is a model, from a limit that the manual admitted.

## How it showed

A host's disk hung and its link to the collectors failed. 1.4 s later it lost power, and both towers and the other host were killed. A segment whose
deadline had passed 1 s before was `down`. Had it been missed, the run would have been a false `kept`.

## Cause

Only the host's memory and its parents' knew that it still ran. A parent records that once a batch has waited 1 s for a collector.

## Fix

A parent writes each child's progress to its file `children` as soon as it hears it, and tells the child's successor after its own restart. So the death of the parents no longer changes the date.

This page once said that no fix was possible, since a host that dies just before it seals would leave the same disks. That was true only of the disks as they were then written.
The parents heard the difference, and their disks worked. The page had weighed a record in each of the parent's batches, which comes a segment later, and not a write of its own.

Some window must remain. A host can die after it has missed a segment and before any word of that has reached a disk, and that leaves what a death just before the miss does.
For a miss, the window is now 50 ms for the word to leave, and the parent's write. If the parent loses power too, it includes the sync.

## Cost

One more thread in each tower and host. A parent syncs once for each child and segment, or less where they come together.

## Test

`tests/cases`, case J209. `ChildProgress.OutlastsTheParentAndNoWrongBitMakesItSayMore`.

## The window that is left

It hides no miss by preference: a death in it makes the segment `down` whether or not the phones had decoded it. And it leaves what a death just before the turn's end does,
which must be `down`. To doubt it would put a segment in doubt at every kill, since some phone of a crowd misses in nearly each.

A cut together with a rewound disk widens it: see [V9](V9-rewound-to-the-start-of-a-cut.md) and [V14](V14-volume-rolled-back-to-a-cut.md).
