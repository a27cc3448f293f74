# N605: Where few pictures have a PTS, one lost packet drops 25 and counts 2

Status: open, with no case

Found by: an independent tester, a model.

**How it showed.** Every 13th picture had a PTS. A packet of a GOP's fourth picture was lost, and the whole GOP with it.

**Cause.** Since de27dab2, pictures with no PTS stayed in the unit before them. A hole dropped that unit, and it counted as one picture.

**Fix.** None has passed its tests yet.
