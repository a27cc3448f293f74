# Q711: a new table of tracks cost pictures in silence (also Q802)

Status: fixed

Found by: an independent tester, a model.

**How it showed.** Another language in the PMT cost 44 of 200 pictures.

**Cause.** Any change ended all open units and closed the GOP, and nothing was kept until the next key frame.

**Fix.** A track that keeps its PID and codec goes on, even within a unit. The open GOP takes the new tracks beside its own, and so does a segment of
several GOPs.

**Cost.** None that was measured.

**Test.** `OtherMuxer.ChangesItsTracksWithinAGop` in tests/live/send/other_muxers_test.cpp.
