# J209: A crash is dated up to 1.5 s early if the disk, the collectors and all parents fail with it

Status: open
Found by: the fixer of the verdict, who is a model, from a limit that the manual admitted.

## How it showed

A host's disk hung and its link to the collectors failed. 1.4 s later it lost power, and both towers and the other host were killed. A segment whose
deadline had passed 1 s before was `down`. Had it been missed, the run would have been a false `kept`.

## Cause

Only the host's memory and its parents' knew that it still ran. A parent records that once a batch has waited 1 s for a collector.

## Fix

None is possible within the rules. Take a second history, in which the host loses power just before it seals that batch, and its parents are killed at
the same time as in the first. Every disk then holds the same in both, so no verdict can tell them apart. A rule that doubts both also doubts a rolling restart
of all hosts, which must leave nothing in doubt.

| Option, none of which was built | Why not |
|---|---|
| Parents record each child's progress with each batch of their own | It shortens the window to one batch, since that too takes time to reach a disk |
| Doubt a gap as far as its parents' batches reach | Two hosts that are killed together often differ by a batch |
| The host stops playing until its last batch is safe | A slow disk and slow collectors would make phones absent that lost nothing |
| More witnesses, such as the operator | They can be cut off with the collectors |

[J200](J200-kill-hides-a-miss.md) and [J35](J35-brief-kill-hides-misses.md) narrow the harm: the miss, too, must first show within that window.

## Cost

None.

## Test

`tests/bugs`, case J209, which is expected to fail.
