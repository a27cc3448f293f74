# Q813: a table of tracks behind another section was not found

Status: fixed

Found by: an independent tester, a model.

**How it showed.** `send` said that the input ended before its first key frame.

**Cause.** Only the first section of a packet was read.

**Fix.** Sections are read until the stuffing.

**Cost.** None that was measured.

**Test.** `OtherMuxer.PutsItsTableBehindAnotherAndHasRareSoundAndARadioProgram` in tests/live/send/other_muxers_test.cpp.
