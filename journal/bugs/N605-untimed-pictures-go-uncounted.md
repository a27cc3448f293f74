# N605: Where few pictures have a PTS, one lost packet drops 25 and counts 2

Status: fixed

Found by: an independent tester, a model.

**How it showed.** Every 13th picture had a PTS. A packet of a GOP's fourth picture was lost, and the whole GOP with it.

**Cause.** Since de27dab2, pictures with no PTS stayed in the unit before them. A hole dropped that unit, and it counted as one picture.

**Fix.** The reader gives each picture by itself, and the cutter joins them and keeps their number. So a hole spares the pictures before it. Those between the
hole and the next PTS are counted.

**Cost.** Those pictures are left out. They rest on the lost one, and no time is known for them.

**Test.** `OtherMuxer.TimesFewPicturesAndLosesAPacket` in tests/live/send/other_muxers_test.cpp.
