# Q809: pictures with no PTS shared one time

Status: fixed

Found by: an independent tester, a model.

**How it showed.** With a PTS on every fifth picture, FFmpeg showed 200 pictures at 40 times.

**Cause.** Each was written with the timestamp of the one before.

**Fix.** Such a picture stays in the unit of the one before, so it has no timestamp in the output either. A key frame with none gets one from the pace
of the pictures.

**Cost.** What `send` counts as left out takes such a unit for one picture.

**Test.** `OtherMuxer.CutsItsPacketsAnywhereAndTimesFewPictures` in tests/live/send/other_muxers_test.cpp.
