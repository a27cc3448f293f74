# Q417: some sound was left out in silence (also Q714 and Q807)

Status: fixed

Found by: an independent tester, a model.

**How it showed.** DTS and G.711 gave no sound and no warning.

**Cause.** Only listed types were carried.

**Fix.** Every track goes but those of sections, and those after the eighth. A warning names these by PID.

**Cost.** None that was measured.

**Test.** `OtherMuxer.PutsItsTableBehindAnotherAndHasRareSoundAndARadioProgram` in tests/live/send/other_muxers_test.cpp.
