# Q815: one stray timestamp silenced a segment

Status: fixed

Found by: an independent tester, a model.

**How it showed.** One frame of sound 100 s ahead cost 48 frames.

**Cause.** Sharing the sound sorted it to the end of its clip, and the muxer dropped all that came before its time as overlapping.

**Fix.** Each track keeps its order, and sound that is over a second ahead of its clip overlaps nothing.

**Cost.** None that was measured.

**Test.** `StraySound.SilencesNoOther`.
