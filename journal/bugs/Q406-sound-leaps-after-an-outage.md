# Q406: after an outage, the sound leapt and fell silent

Status: fixed

Found by: an independent tester, a model.

**How it showed.** The sound leapt 3 s ahead and 2 s back, and the next segment had none.

**Cause.** Sound from after the gap joined the GOP before it.

**Fix.** 673c98f4 left out sound that lies after such a GOP. Sound that lies far before it, as after a restart, now goes too, and both are counted.

**Cost.** None that was measured.

**Test.** `Cutting.LeavesOutTheSoundOfAPauseInThePictures`.
