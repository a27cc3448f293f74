# N311: A stall of the input drops the rest of its GOP

Status: open

Found by: an independent tester, a model.

**How it showed.** A pipe stood still for 1.6 s within a picture. 23 pictures never went, and a part of one went as whole. e09af1e2 lost none.

**Cause.** The fix of [Z1801](Z1801-stalled-input-holds-its-last-segment.md) took any stall for the input's end.

**Fixed for pipes.** A pipe tells of its end, so a stall closes its GOP only if that fills a segment and its last picture is whole. `PipedEncoder` in
tests/live/send/encoder_input_test.cpp shows it. A shorter GOP now waits for its encoder. The very first picture is taken to fill a segment.

**Open for UDP,** where a stall cannot be told from the end. A picture that may be cut short is left out, and so is the rest of the GOP. Both are counted.

**A fix to try.** Send the rest of the GOP as a segment of its own, which only a receiver that has the first part may play. It was not tried.

**Test.** The case in tests/cases/live/test_inputs.py.
