# Q405: a rendition that returned broadcast old pictures

Status: fixed

Found by: an independent tester, a model.

**How it showed.** Picture 424 was followed by pictures 100 to 116.

**Cause.** Its open GOP was closed only when the feed returned.

**Fix.** That of [Z1801](Z1801-stalled-input-holds-its-last-segment.md), which was in 673c98f4. The tester's script passes there.

**Cost.** None that was measured.

**Test.** `test_a_stalled_encoder_gives_its_last_segment_and_a_named_pipe_takes_a_new_one` in tests/cli/test_live.py.
