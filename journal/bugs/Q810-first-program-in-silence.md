# Q810: of several programs, the first was taken in silence

Status: fixed

Found by: an independent tester, a model.

**How it showed.** A small, silent program went on air in place of the main one.

**Cause.** Only the first entry of the PAT was read.

**Fix.** All programs are read, and the one with video is taken. Two videos are refused, with the ffmpeg command that picks one.

**Cost.** None that was measured.

**Test.** `OtherMuxer.HasTwoVideosOrATrackThatCannotGo` in tests/live/send/other_muxers_test.cpp.
