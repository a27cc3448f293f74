# Q407: a rendition on a named pipe never came back

Status: fixed

Found by: an independent tester, a model.

**How it showed.** Its new writer hung.

**Cause.** The first end of file was final.

**Fix.** That of [Z1801](Z1801-stalled-input-holds-its-last-segment.md), which was in 673c98f4. The tester's script passes there.

**Cost.** None that was measured.

**Test.** `test_a_stalled_encoder_gives_its_last_segment_and_a_named_pipe_takes_a_new_one` in tests/cli/test_live.py.
