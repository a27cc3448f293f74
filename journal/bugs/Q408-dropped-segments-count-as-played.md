# Q408: segments that were thrown away counted as handed on

Status: fixed

Found by: an independent tester, a model.

**How it showed.** A player that paused got 20 segments, and the statistics said 30.

**Cause.** The report was made before the unpacker and the output had decided.

**Fix.** A report waits until they have, and is a miss unless the output took the segment. One that the output took may still wait there, for up to
ten seconds of video.

**Cost.** None that was measured.

**Test.** `test_a_segment_that_the_player_did_not_take_is_a_miss` in tests/cli/test_live.py.
