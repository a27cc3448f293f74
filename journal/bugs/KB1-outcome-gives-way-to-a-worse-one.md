# KB1: An acknowledged outcome gives way to a worse-founded one

Status: fixed
Found by: a model's reading of e09af1e2.

## Cause

- A process that restarts by a stale clock plays a segment that is over. If it was late, that undid its predecessor's timely decode. If it lacked the slots, its miss took the place of an absence.
- Of two reports with no fair try, the lower layer counted. So a late guest took away a layer that its home had verified in time.

## Fix

Processes of one disk follow each other, and none plays a segment that began before it did. So if one has a confirmed layer of a segment, the other's clock was wrong, and its batch is set aside.
Of reports with no fair try, the higher layer counts.

To rank a late try first only if its clock is confirmed would be unsound. A batch with no layer gets no reading, so every guest would replace it: see [Z110](Z110-guest-replaces-an-unconfirmed-late-try.md).

A late try still counts first if the two processes share no disk, or neither has a confirmed layer. They may then have run side by side, or nothing tells whose clock was right. That can only lower a share.

It has no cost where a host has one batch.

## Tests

`StandInsTest.AProcessUndoesNothingOfASegmentThatAnotherOfItsDiskPlayedInTime` and `StandInsTest.ALateGuestTakesNoLayerFromAHomeThatRanOutOfSlots`.
