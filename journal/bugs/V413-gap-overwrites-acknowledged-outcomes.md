# V413: A host that begins in the past overwrites acknowledged outcomes

Status: fixed
Found by: a model's test of 11b067f0. It came from the fix of [V355](V355-host-begins-in-the-past.md), so no release has it.

## How it showed

A tower froze with its clock for 6 s. As it thawed, a host was replaced on an empty disk, and took its first time from that tower.
In 5 runs of 5, four segments that had been exported with both layers then read layer 0, `in_doubt`.

## Cause

Nothing told the new process how far its predecessor had got. After its correction it sealed the segments before its start as present, with no layer.
Of two batches, present goes before absent, and then the lower layer. So these beat the real ones.

## Fix

Such a batch now says that it only stands for a gap. If its host has another batch of that segment, or a draft, it is set aside before any evidence is weighed.
Its figures, such as a slow resumption, still count. The checker of promises has the same rule.

| Not built | Against |
|---|---|
| Seal nothing, and record the gap | The incarnation's record already promises every segment from its first, so they would be unreported. |
| Let any outcome beat one that is `failed` or `in_doubt` | It would hide real crashes, and change the verdicts of stored runs. |

## Cost

One more field in a batch, which takes no space unless it is set. No earlier batch has it, so stored runs keep their verdicts.

## Test

Case V413, `ABatchThatStandsForAGap` and `LeapAfterAStartTest`.

## Left over

By reading, such a batch still takes the place of a gap between two earlier processes. That gap is then `in_doubt`, where it was `down` or `failed`.
