# Q420: after an encoder's crash, a stale fragment displaced a fresh segment

Status: fixed

Found by: an independent tester, a model.

**How it showed.** Ten old pictures went 3 s late, and the new encoder's first 25 never did.

**Cause.** A GOP was closed only by the next key frame.

**Fix.** That of [Z1801](Z1801-stalled-input-holds-its-last-segment.md), which was in 673c98f4. The tester's script passes there.

**Cost.** None that was measured.

**Test.** `test_a_stalled_encoder_gives_its_last_segment_and_a_named_pipe_takes_a_new_one` in tests/cli/test_live.py.
