# V250: Relays that freeze just after their child confirm its late decodes

Status: fixed
Found by: a model's reading of the fix of [B320](B320-separate-freezes.md).

## How it showed

A host froze with its clock for 2.5 s, and 1.6 s later all its relays did, for as long. The towers and the operator died meanwhile.
At least five segments that the host decoded 2.5 s late counted as on time.

## Cause

A relay passed a reading on with its age by its own clock. After a freeze that is too small, so the child dated the reading after decodes that it had preceded.

## Fix

A reading now counts as no later than the last of the asker's questions that came before it was taken. That rests only on the order of messages, at every tier.
So that this takes no second for each tier, a host asks its parents whenever a child has asked it.

Two cheaper rules were not built. A child could take only a reading that is new since its last answer, but a frozen grandparent defeats that.
It could distrust a reading that is dated within a relay's silence, but freezes that lie less than a beat apart leave none.

## Cost

Without the operator, a decode is confirmed up to about a beat later. When both towers died at 5 s, the last confirmed segment of 100 ms had been 47 on both tiers, in three runs.
It is now 46 to 48. A relay asks its parents up to ten times a second, where it asked once or twice.

## Test

`QuestionLog.NoFreezesOnItsWayDateAReadingAfterADeedThatFollowedIt`, and the case V250.
