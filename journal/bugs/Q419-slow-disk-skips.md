# Q419: on a slow disk, `send` skipped every other segment

Status: fixed

Found by: an independent tester, a model.

**How it showed.** With 250 ms for each sync, 7 of 16 segments of a punctual encoder were skipped.

**Cause.** That of [Q402](Q402-one-rendition-costs-the-others.md): the time of the syncs counted as the encoder's lateness.

**Fix.** The same. If preparing a segment takes longer than it lasts, a warning names the disk.

**Cost.** None that was measured.

**Test.** `Pacing.TheSendersOwnDelaysCostNoSegmentAndDrain`.
