# N601: Sound with no PTS is dropped at the start of a segment

Status: open

Found by: an independent tester, a model.

**How it showed.** With a PTS on every fourth frame of AAC, six of 236 were lost and not counted.

**Cause.** Such a unit gets the time of the one before. The receiver's muxer then takes it for sound that the last segment had.

**A fix to try.** Mark such units, and let the muxer skip them only with the timed unit before them. It was not tried.

**Test.** The case in tests/cases/live/test_reception.py.
