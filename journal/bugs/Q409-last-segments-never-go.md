# Q409: what an encoder gave as it ended never went on air

Status: fixed

Found by: an independent tester, a model.

**How it showed.** Over UDP, 9 of 11 segments went.

**Cause.** Refused segments waited for a later one or the end, and UDP has no end.

**Fix.** That of [Z1801](Z1801-stalled-input-holds-its-last-segment.md), which was in 673c98f4. The tester's script passes there.

**Cost.** None that was measured.

**Test.** `test_a_stalled_encoder_gives_its_last_segment_and_a_named_pipe_takes_a_new_one` in tests/cli/test_live.py.
